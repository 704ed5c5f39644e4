# Steady writes outran expiry, ever further

Status: fixed.

Found by replaying other systems' bug reports.

**How it showed.** A cache wrote 25,000 keys a second with lifetimes, each of 250 bytes. Another client's lock of 1 s stayed readable 4.5, 10, 15.5 and 20.8 s too long, when taken after 8, 18, 28 and 38 s. Now it is 0.1 to 0.3 s.

**Cause.** The leader ended at most 16,384 keys or 1 MiB of them every 250 ms, oldest first. Nothing limited the inflow.

**Fix.** There are two parts, and neither touches the log's format or any answer.

1. **A faster pace.** While a search for due keys is unfinished, the leader goes on with it at every beat of 50 ms. It does not while any lease holder is short of processor or disk, or 2 MiB of its chores are in flight.
2. **A brake** (`policy/expiry`). Each node looks at the oldest deadline in its own index. While that is over 1 s late, writes that set a lifetime go at half the rate at which keys end, plus 1,024 a second.
   The rest wait in their user's line, and get `TRYAGAIN` after a second. A script counts as such a write, for each of its keys. Light users are spared. So are up to 1,024 single keys a second at each node, so that a lock does not wait behind a flood.

**What each part gains.** Three nodes and their clients on three cores of a busy machine. First the pace, with keys that fall due together, two runs of each:

| keys | pace | the last key was late by | other keys' slowest write | leases that lapsed |
|---|---|---|---|---|
| 100,000 | before | 1.7 to 1.8 s | 82 ms | none |
| 100,000 | now | 0.7 to 1.0 s | 153 ms | none |
| 400,000 | before | 6.1 to 6.3 s | 141 ms | none |
| 400,000 | faster, whatever the nodes' state | 2.6 to 3.9 s | 309 ms | 2 and 1 |
| 400,000 | now | 4.5 to 4.6 s | 185 ms | none |

Then twelve connections that write keys of 1 s as fast as they can, for 20 s, with a lock every 3 s. One run of each:

| key size | | keys a second | the locks were late by |
|---|---|---|---|
| 30 bytes | before | 64,000 | 0.2 to 0.8 s |
| 30 bytes | now | 59,000 | 0.3 to 0.6 s |
| 250 bytes | before | 41,000 | 6.5, 10.7, 16.2, 20.2, 24.2, 28.5 s |
| 250 bytes | now | 20,000 | 4.3, 2.2, 0.2, 3.4, 2.2, 0.6 s |

In the last row the cores were full, so the faster pace was mostly off and the brake did the work. Taking a lock took at most 0.1 s.

**Not chosen.**
- Stop every write that sets a lifetime while keys are late. One mass expiry would then stop all locks and sessions for as long as it lasts.
- Limit such writes to expiry's pace at all times. That would also slow keys that are renewed and never end.
- A fixed rate under the brake. Expiry's real rate depends on links and disks, and may be below any constant.
- Keep the brake on until keys are only half a second late. Between regions they always are that late, and it would never come off.

**What remains.** The brake acts on keys that are already late, so a writer that outruns expiry is slowed in waves. Keys that it wrote before still have to end. With lifetimes of an hour, an hour's excess
is on its way before the brake comes on. A costly command of the same user may wait in line behind the slowed writes. The search runs on the leader's loop, in steps of at most 1 MiB. Very many keys that fall due together [are still late](late-answers.md).

**Tests.** `sim.TestExpiryKeepsUpWithSteadyWrites` and `TestWritersThatOutrunExpiryAreSlowed`, with a mutant each for the pace, the brake and the way past it for a lock.
They run at the newest level. At its time and the clock bound, a lock must be absent at every node, and a rival must get it. A lock that nobody asks for must be removed within 1 s,
or 2 s where the leader's window is fixed so that the brake comes on. In five seeds that took up to 0.45 s and 1.6 s.
`sim.TestManyKeysThatFallDueTogetherEndWithinASecond` was expected to fail, and now passes. The guard for leases has no test but the runs above.
