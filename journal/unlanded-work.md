# The work after 580e070 that did not land

CI refused that work, because one test of its new transport failed. It also held fencing, a proxy, commands run off the loop, and mends to forced recovery.
We went on from the tree of 580e070 and brought over only the fixes, since there was no time left to review that much new code.

Its separate commits were lost. **Its last tree is commit 4f822e3**, which is in the history: `git show 4f822e3:journal/transport.md`.

## Its faults, and what became of each

| fault that it found or left open | now |
|---|---|
| Three ways for forced recoveries to lose a write or fork the log | Brought over: [one](bugs/second-recovery-loses-new-writes.md), [two](bugs/failed-recoveries-fork-the-log.md), [three](bugs/former-voters-replace-a-running-majority.md). |
| Voters stranded after recoveries, in about eight ways; seeds 1080142 and 1090356 | Brought over, with the comparing of log digests: [stranded disks](bugs/two-good-disks-stranded.md). |
| A write from before a failed recovery, which survives only on an old disk, can be lost | [Its own page](bugs/failed-recovery-on-an-old-disk.md). |
| Logs cannot be compared past 64 changes of leader, or at the first release's slots | [Its own page](bugs/logs-cannot-be-compared.md). |
| A read that went through the log got a write's error | [Brought over](bugs/read-gets-a-writes-error.md). |
| A malformed chunk of a backup was not reported as damage; a restore test did not wait for its nodes | [Mended](bugs/flaky-tests.md). |
| The judge of `perch verify` skipped a last pause, counted a write for one pause only, and counted no `ONCE` write. Under TLS its probe did not log in. Two tests had been made easier. | Brought over in 306dd45, but for a loop that repeated a starved run. A fixed history checks that case in its place. |
| A short freeze failed reads in go-redis and node-redis | [Brought over](bugs/stock-reads-fail-in-a-freeze.md). |
| Surveys had no order, which split a takeover (seed 358) | [Mended](bugs/late-survey-splits-takeover.md). |
| The voters waited out a first backup that stopped just after the leader | See [a second sick voter](bugs/takeover-with-a-second-sick-voter.md). |
| A disk that the log outruns stalled every write | See [slow disks](bugs/slow-disk-stalls-every-write.md). |
| Promise 5 behind a large value, with lost packets, and on narrow links | Its fix was the transport, which is left out. See [large values](bugs/large-value-breaks-promise-5.md), [lost packets](bugs/packet-loss-breaks-promise-5.md) and [narrow links](bugs/one-pause-stops-writes-for-minutes.md). |
| Readers kept a deaf leader as their feed; one entry of 3 MiB made a node go round a link that was wide enough; a key ended 1.2 s late after heavy loss | The first is [brought over](bugs/readers-keep-a-deaf-leader.md). The second [shows here too](bugs/one-pause-stops-writes-for-minutes.md#what-is-still-open). The third was a `SET` that itself took 1.9 s on that transport, just after 10% loss, and was not tried here. |
| A node that woke refused reads that a neighbour could have answered; a rebuilt region took several far snapshots; a hiccup at 100,000 writes a second was taken for an overload; a crowd of small reads took 20 s to drain; `TestARangeThatIsHardlyReadPaysNothing` missed by 10 ms in seed 16 | Left out, as speed work. |
| A voter with one neighbour went without a lease for 54 s; seeds 1236678 and 1226686 of its fencing test; `NOPERM` reordered through the proxy; six defects of the transport, its slow fallback to TCP, and the test that failed in CI | They left with fencing, the proxy and the transport. The transport's packages have since [come back, reviewed](transport.md#the-review). |

## The known bugs, on that tree

We ran the 53 demonstrations of bugs in 580e070 on 4f822e3 once, on a busy machine. Two did not compile there, and 42 still showed their bug.

Nine were quiet: `failed-recoveries-fork-the-log`, `second-recovery-loses-new-writes`, `two-good-disks-stranded`, `late-survey-splits-takeover`, `slow-disk-stalls-every-write`,
`woken-leader-stalls-writes-again`, `large-value-breaks-promise-5`, `packet-loss-breaks-promise-5` and `smallest-node-stays-behind`. One quiet run proves little for the last five, which measure time.
