# The demonstrations once more, expiry at its limits, and the last changed tests

Someone who wrote none of the recent code did this, from dd46bdd5 on. Everything ran on four cores of a machine whose load was two to four times its cores.

## A test that passed by luck
`TestANodeCatchesUpFromAnotherThanTheLeader` failed in seeds 2 and 4, and **the system was wrong.** A sender with nothing in flight read its disk only once a beat, which was meant for a log that has been trimmed.
A neighbour reports at once, so it got three batches a beat: 15 MB a second, where the pace is 64. Under a heavier log it could not have caught up. The sender now remembers that it found the log trimmed.

| a reader that has missed 12 s, seeds 1 to 4 | before | after |
|---|---|---|
| MiB sent in the first half second | 8 to 12 | 33 to 34 |
| it serves after | 4.5 to 7.1 s | 2.1 to 2.2 s |

The test now demands 24 MiB, and has a mutant for that. The fix moved the draws of [another test that passed by luck](../bugs/slow-disk-keeps-a-bare-majority-changing-leaders.md).

## Changed tests

| test | verdict |
|---|---|
| `TestAnImportThatFailsLeavesEachKeyWhole` | As strict, by reading. Only the elements are longer, and it still demands the spare key that shows that the list went in parts. |
| `TestNarrowWritesAreNearTheirFloor` | It allows more, but only for notices and bunched reads, and a mean of 12 ms bounds the first. Its earlier form still passes. |
| `TestR35VotersRestartThoughAReaderWithAShareIsAhead` | **It had lost a case:** voters whose votes say what was chosen. That still passes, and is back as `TestR37VotersThatNotedMoreAsChosenRestartBehindAReader`. |
| the test of `disk/log_is_synced` | The same patch, and a surer test. No mutant shows any more that `lab/powercut` can fail. |

## The demonstrations
Of 160 outside scripts, 144 were quiet as they stand, four at a time at dd46bdd5. But six of those were quiet only because a restore was refused for want of `--unsigned`, and one for a token without `w:`.
With [the earlier adaptations](testing-demonstrations-19.md#adaptations) made again, those seven were quiet, and so were nine of the other 16. Two restores to a time are still refused, for doubt of the clocks. The last seven measure time, and ran again alone:

| script | runs after the first |
|---|---|
| `two-cut-links-slow-a-takeover` | **It shows,** with 1.00 to 1.04 s. That is [an open bug](../bugs/detour-through-the-paused-leader.md). a24aee12 took 0.99 to 1.01 s. |
| `slow-disk-stalls-every-write` | **It showed once,** with a stall of 3.5 s at a load of about 120. At a load of 60 it was void once, and quiet once. a24aee12 was quiet at 55. We put that down to the crowding, without proof. |
| `packet-loss-breaks-promise-5` | Quiet. Beside three other scripts, writes had resumed after 1.3 s. |
| `woken-leader-stalls-writes-again`, `brief-loss-throttles-the-next-leader` | Void once more, for their own checks of the machine, and then quiet |
| `takeover-is-cold-when-backup-is-down`, `expiry-fills-every-disk` | Quiet |

## Expiry
**400,000 keys fell due together** on five nodes of `kestrel`, with a bound of 1 ms. Each node had 4,000 reads of those keys a second on one connection, from 2 s before to 8 s after.
In three runs no key was shown late or ended early, no read failed and no lease lapsed. Read p99 was within 0.8 ms of `PING`'s at 14 nodes of 15. At the last it was 9.5 ms, beside 4.4.

**100,000 writes a second with a TTL of 2 s** went to three voters without distance, with their folders in memory.

| | taken a second | a node's memory | its folder |
|---|---|---|---|
| for 24 s | all | 1.8 GB | growing |
| for ten minutes, with `--memory 2GiB`, beside other tests | 28,000 to 70,000; the rest were refused | 1,028 to 1,095 MiB | 2.4 to 2.7 GB from the third minute |

So memory and disk stay level, but **the full rate for ten minutes is still not shown for a cluster.** Leases lapsed 19 times on those starved cores.

## Strictness

| what was weaker | now |
|---|---|
| A new leader's backlog on a thin link was allowed 800 ms, and a narrowed link 1.5 times its rate. | They take 527 ms and 1.12 times. The limits are 300 ms again, with one round trip more for a queue of 10 ms, and 1.3. To halve the burst, to send less parity or to back off further did not save that round trip. |
| Twelve guards under `backstops/`, and `work/pause_between_commands`, have no scenario. | We removed all 13 at once, ran 164 simulated tests, and took apart the six that failed. The lost promise and the pause each fail a scenario alone, and now have such a mutant. Eleven are left. |
| `R14/stage_overwrites_nothing` is caught only as no progress. | Left. In its scenarios and 75 seeds of recoveries, it always stuck the recovery before anything could be lost. |
| No test shows a waking follower's takeover, and the tests of poor UDP count what TCP is given as delivered. | Left. Neither the simulator's links nor a bubble's can overflow, and the model in `datagram` has no replica. The outside scripts `one-pause-stops-writes-for-minutes` and `lossy-udp-is-never-left-for-tcp` were quiet. |
| The `readme` lane had eight cores, and `TestGoClient`'s failure was not traced. | It has four threads, and that test runs on simulated time. `TestWritersThatOutrunExpiryAreSlowed` stays out of `-short`, since it writes 200 MB. |
| At an edge's stop a nameless shared connection is refused for 9.5 s, and replies to writes can pass `--buffers` by 128 MiB. | Left, after a second reading. To shorten the first [repeats a long pipeline's writes](../bugs/one-rule-for-closing-costs-some-clients.md#why-the-rest-stays). To drop the second loses popped elements, and to take it out of `--buffers` would leave nothing of 64 MiB. |
