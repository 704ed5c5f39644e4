# Narrow links after a pause or a cut

## The problem
On links that the log nearly fills, [a follower that woke could cost a takeover, and writes were slow to resume after a cut](bugs/one-pause-stops-writes-for-minutes.md). The simulator shows neither.
So we logged each link's way, TCP backlog and believed capacity four times a second, on real processes. The links had 10 Mbit/s and queues of 100 ms, under 3,500 writes a second.

## The causes
| cause | fix | test |
|---|---|---|
| **The path's rival was its own node.** TCP still held 600 kB when UDP came back. The pacer settled on 323 kB/s of 1,220, and grew as slowly as CUBIC. The follower gave the link up as one that trickles, and its detour filled a healthy voter's link. | When that backlog has gone, the path returns to the link's best rate. Simulated, it then takes 99% of the link in the next second, in place of 39%. | `TestAPathReclaimsTheRoomOfARivalThatHasGone` |
| **A cut of over 2 s ended the session.** The backlog then went into a cold connection, and later datagrams waited behind it. Every voter found the leader late. | A session outlasts a cut of up to 10 s. | `TestASessionOutlastsAShortCutAndNoOtherSilence` |
| **A queue of 35 to 100 ms was no full link,** but added up to a suspicion. | A busy link is excused 100 ms, for 3 s after a burst. | `TestTheQueueThatABurstLeavesCostsNoTakeover` |
| **After a cut, reports come a round trip before the log,** which must first be found lost. | A busy link is excused 1 s, for 1 s after a cut. | `TestTheLogThatFollowsACutIsNotTakenForASickLeader` |
| **The cut itself counted toward the 2 s** after which a link is taken for one that trickles. | It no longer does. | `TestACutIsNotHeldAgainstALink` |

We first kept a session only once TCP had timed out. That takes 1.6 to 2.9 s, so far links lost theirs all the same. A connection that is resending now counts too.
A paused or dead peer's session still ends: the first has had the log by TCP, and the second would be sent a stale backlog.

## Results
These had two cores of a busy machine, and the generator was 7 to 14 ms late. They are few, and the fixes were not measured apart. [Smaller repeats of reports](large-datagrams.md#fewer-bytes-at-low-rates) came at the same time.

| a follower pauses for 3 s | pauses | takeovers | with failed writes | longest stall as it woke |
|---|---|---|---|---|
| before | 7 | 3 | 2 | 2.8 s |
| the first three fixes | 13 | 2 | 0 | 1.6 s |

| all links are cut for 3 s | cuts | with a takeover | from the mending until `apn` writes, s |
|---|---|---|---|
| before | 3 | 2 | 0.9 to 1.0, and then stalls of up to 6.1 |
| the first three fixes | 3 | 0 | 0.7 to 1.3 |
| the same, on a later commit | 4 | 3 | 1.0 to 2.2 |
| all five | 3 | 0 | 0.9 to 1.0 |

We did not find the cause of the two takeovers that are left. The machine may have stalled.

## Other stalls mended at the same time
All of these are simulated, and each has a mutant.

| case | before | after | what did it |
|---|---|---|---|
| Two links are each cut one way; 96 placements on `kestrel` | 8 stalled for 2.7 to 2.9 s, and one for 1.1 | 997 ms at worst | A relay is a last resort unless both hops work both ways. |
| [TCP loses 0.3% on all links](bugs/packet-loss-breaks-promise-5.md); takeovers in 30 s on `kestrel` and `far` | about 3 and 14 | 0 and 0 | Probes may be three round trips late, if the links to most other voters lose packets too. |
| the same at 2% | about 15 and 15 | 0 and 1 | |
| [The leader pauses behind a burst, over TCP](bugs/one-pause-stops-writes-for-minutes.md) | 1,626 to 1,766 ms | 1,589 to 1,595 | A lost packet's 300 ms are no longer added to the usual patience. |
| | | 1,059 to 1,154 | And a log that a report has overtaken is no sign of life. |
| [Three values of 400 kB, over TCP](bugs/large-value-breaks-promise-5.md) | over 1 s | under 1 s | All values that come within 50 ms go ahead. |

- **Excusing only the leader cost far nodes their leases.** A leader that seemed slow had excused the holders too. They now have the same excuse.
  On real processes at 0.3%, 30 s brought 4 changes of leader at 6106633, and the worst region forwarded 33% of its reads. With the leader's excuse that was 0 and 76%, and with both 0 and 0.5%.
  Write p99 was 511, 547 and 613 ms, since writes now wait for the far nodes. These are single runs, and all were void.
- We first ignored only the slots that the last report named. A leader that had ordered one more before it stopped still seemed to live 330 ms longer, in one seed of four. The log's delay is now subtracted.
- To send *all* values ahead while the log is quiet made streams worse. At 2 MB a second the stall rose from 852 to 1,194 ms. With the 50 ms it is 851.

## Left as it is
**Leases on starved cores.** We repeated [that run](runs/testing-core.md#the-node-that-was-not-ready-for-six-minutes): ten nodes, five edges and their load on two cores. Voters went unheard for 170 to 580 ms, and a grant has 180 to spare.
So leases lapsed several times a second even while they were being granted. Holders lagged by up to 0.9 s, and every write would wait that long for one that was readmitted.
In the simulator, five voters that all freeze for 100 ms at a time regain their leases within 2 s of a cut. So we found no lock-out that outlasts the starvation, and changed nothing.
Such nodes also warn wrongly that UDP does not pass.
