# What an idle node costs

**An idle node took about a fifth less: 0.09 to 0.13 cores, or 0.12 to 0.16 in `perch dev`. The target of 0.05 is missed.** Those figures include resting paths, which were [then taken out](#what-was-not-kept).

## Where the time goes
An execution trace of one of five idle nodes in `perch dev` showed 2,000 starts of a processor a second. A waking costs 70 to 90 µs, with cold caches.

| who wakes | a second, before | why |
|---|---|---|
| the receiver of datagrams | 413 | Each heartbeat was three packets: itself, a repeat and an acknowledgement. |
| their sender | 316 | 139 were timers for those repeats and acknowledgements. |
| the loop | 296 | renewals, grants, reports and probes |
| the control lane's copies over TCP | 157 to send; 179 to receive, with an edge's pings | They keep leases while UDP is blocked. |
| the turnstile's canary | 171 | It ran with no client there. |
| the pollers' watchdog | 72 | a timer after each round |
| the sentinel, the listener and the store's chores | about 170 | each on a timer of its own |

The profile is flat: Go's scheduler and its monitor 34%, the loop 18%, TCP 14%, receiving datagrams 11%, sending them 10%, and the edge's requests 5%.

## What changed
- **A path rested** (c6cda6a7) while it carried under 8 KB a second and had lost nothing for 30 s. Repeats and acknowledgements then rode with the next heartbeat.
  By itself that takes the datagrams from 625 a second to 375. The price: the first loss on such a path costs 30 ms in place of 7, and a control message then relies on its copy over TCP.
- **The canary sleeps** until eight clients have passed.
- **Chores share their wakings** (`clock.Beat`). This and the canary were not timed apart. The copies over TCP became a little more frequent: 305 segments a second, from 220, with no distance.

Five nodes ran on a 32-core virtual machine that ran nothing else, old and new in turn. These are the mean cores of a node over 4 s, in three runs.

| | cores visible | e8c27daa | now | context switches a second |
|---|---|---|---|---|
| no emulated network, no edges | 4 | 0.135, 0.104, 0.118 | 0.094, 0.093, 0.102 | 3,330 to 2,200 |
| | 32 | 0.148, 0.143, 0.155 | 0.120, 0.125, 0.115 | 3,290 to 2,290 |
| `perch dev` | 4 | 0.156, 0.133, 0.150 | 0.127, 0.133, 0.118 | 4,030 to 3,090 |
| | 32 | 0.186, 0.176, 0.188 | 0.148, 0.156, 0.153 | 4,060 to 3,060 |
| with horizons | 4 | 0.204, 0.191, 0.196 | 0.178, 0.185, 0.161 | 4,780 to 4,010 |
| with `GOMAXPROCS=1` | 4 | 0.099, 0.099, 0.097 | 0.092, 0.088, 0.084 | 1,840 to 1,380 |

## What was not kept
- **Resting paths.** With them `TestABacklogSharesALinkWithTCP` failed at 300 ms. They were not the cause: that test [fails in half of its seeds](bugs/a-backlog-crowds-out-tcp-on-far-links.md) either way.
  Nor did they slow a takeover that came with sudden loss or blocked UDP. They can return once that bug is mended.
- **One thread while idle.** The last row is all that it could gain, and a first burst would wait for the others to return.
- **Sending a report with the renewals,** if the last is half a beat old. In one trace each, the loop woke 229 times a second in place of 354.
  But it moves every event in the simulator, and four scenarios then failed, in a run that was stopped early: `TestARegionGetsRoundASlowVoter`, `TestLeaderPausesAmidABurstOfLargeValues` by 7 ms, `TestABurstOfLargeValuesIsAllWritten/far`,
  and those that use `handOverTheOldSide`. The last is the script's race with a removed node's halt. The others were not traced, and are probably near their limits by luck.
- **A canary that stays awake for a second.** An edge pings 40 times a second, so it never slept.

## What stands in the way
0.05 cores are about 600 wakings a second. A voter with four peers gets 260 messages' worth of packets from the beat of 50 ms alone, and 150 copies over TCP. It sends as many. Horizons add 400 reports each way.
Those intervals set the length of a lease, the time of a takeover and the margin of reads. To lengthen them only while idle would slow the first write after a fault, so promise 5 would pay.

An idle voter of 30 nodes was seen to allocate 20 MB a second. That was not traced. One of five allocates under 5.
