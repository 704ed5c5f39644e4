# A clock that the status names still gives stale reads

Status: fixed. What no node can name [stays an assumption](../../docs/guarantees.md#what-cannot-be-noticed).

Found by a tester of the known faults, on real processes.

**How it showed.** Three voters were 260 ms apart, with a bound of 1 ms, and one clock was 3.5 ms behind. On busy cores, up to 13 of 3,700 reads there missed an acknowledged write, in short bursts. That was so in 5 of our 8 runs. `perch status` mostly named the clock.

**Cause.** There were three.

- A node named its clock from 2 ms beyond the bound, but allowed for it only from 6 ms. In between, only the write's origin guarded the read, by keeping its reply.
- Both went by the last half second. We logged the origin's measurement with each reply. Before every stale read that we looked at, a queue on one way had made the clock seem 1.9 ms behind.
  That passes for jitter, so the wait fell from about 5 ms to none. The name in the status came and went likewise.
- "Most voters" counted every node that had ever answered a renewal. Once as many peers had been removed as remained, a node never named its clock or allowed for it again, whatever its error. We found that by reading.

**Fix.** There is one verdict, in `clocktrust/unnoticed.go`, and the status names only what the node allows for.

- It stands until the clock has seemed right for 10 to 20 s, and keeps the greatest error of that time. A queue can hide an error, but seldom for so long.
- It takes 2 ms beyond the bound where [circles](../clock-witnesses.md) show the links to be even, and up to 6 ms where they show them to be lopsided, or have yet to close. While they may still close, for 3 s at most, an error is allowed for but neither named nor remembered.
- The name follows the allowance by 450 ms, when the marks from before it are over.
- Only today's voters have a say.

**Attempts that failed.**

| attempt | result, with right clocks and a bound of 1 ms |
|---|---|
| Allow for 2 ms everywhere. | Read p99 was 8 to 10 ms on three random geographies, where the limit is 3. |
| Raise that with the leans that are known. | 7 to 10 ms on two. The verdict came before the witnesses, and was then remembered. |
| Forget what is measured in the first second. | 7 ms in one trial of 12: half of the circles had not closed by then. |
| Remember all, and take 6 ms until the circles close. | 10 ms on one geography, whose links seemed 7 ms out until then. |

No rule can do better on lopsided links. A right clock there gives the very measurements that a wrong one gives, and to be right in both cases a node must hold reads for the whole seeming offset.
To have every reply wait out the margin would cost all writes 15 ms, and two reads could still disagree.

**Cost.** With right clocks, no node allows for an error on any of 60 random geographies, as before. A named node's reads of keys that are being written wait for its error and 2 ms more, until 20 s after it is mended. On lopsided links the status no longer names a clock that seems under 6 ms out, as it did for right clocks on 5 of 60 geographies.
Replies still wait for such a clock, as far as it is measured.

**Tests.** `sim.TestR9NoReadIsStaleOnceAClockIsNamed`, `clocktrust/unnoticed_test.go`, and three mutants. On real processes and the same busy cores, no read was stale in 8 runs, and each run named the clock.
