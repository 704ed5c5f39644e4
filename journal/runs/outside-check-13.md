# The thirteenth check from outside

This checks forced recovery, removed names, masters, scripts and the edge against [the list of promises](../promises.md), which now runs to P109. Its author wrote none of Perch.
Every node and edge was its own process, and each run had its own network namespace. The runs had three or six cores of a busy machine.

No run showed a lost write, a fork, a write that applied twice or a stale read.

## What broke

| promise | what was seen | state |
|---|---|---|
| P104, P26 | With all clocks right, a node that had just woken or started logged a script without a time. A script that set a lifetime then got a final `ERR`, where `SET PX` gets `TRYAGAIN`. That spent its token, so every repeat at every node failed too. It hit 2 of 1,674 scripts in C2. The random test of scripts got 603 such errors in T5. | Fixed in 2bb9b7b. The same seed then had none. |
| P34 | The Go client said that a write which fails without `ErrUnknown` had no effect. A script that writes and then fails keeps its writes. | The comment now says so (c9cbbe2). |
| P34 | By reading only: the Go client took two errors of scripts for the reply of every copy, though they leave the token unused. So a hedged copy could run behind "had no effect". | Fixed in 7ae5512. |
| none | An otherwise idle cluster refused 189,970 writes of a pipeline of 200,000. The refusals were truthful. This was not among the known issues. | [Open](../bugs/one-pipeline-is-mostly-refused.md), and now listed. |
| P49 | Writes resumed late [behind a large value](../bugs/large-value-breaks-promise-5.md) (1.5 s), [amid lost packets](../bugs/packet-loss-breaks-promise-5.md) (3.0 s) and [beside a second sick voter](../bugs/takeover-with-a-second-sick-voter.md) (3 of 5 trials). The cores were overloaded. | Known issues. |

## The tools

**C** is the recorder and judge of the earlier checks, with these additions:

- Two edges take pipelines, tagged commands, watched transactions and copies of `ONCE` writes. They are killed, paused, cut off and terminated. One reaches the nodes through proxies that stall, break connections and deliver bytes late.
- A quarter of the writes are five scripts, which the model carries out. One fails after a write, one sets a lifetime, and one touches undeclared keys. Half of the `MGET`s are `EVAL_RO`. Each entry's `effects` are replayed and compared.
- A replaced voter gets a new name, and its old one must be refused. `KEYS` out of order and a sentinel's null now fail a run.

**F** offers three voters 50,000 writes a second: 96 connections pipeline increments, plain, under `ONCE`, in scripts and through the edges. Each reply must be the last plus one. Each read must lie between what was acknowledged or seen and what was sent.
At the end all nodes must agree, and the counters must sum to the length of the log. **O** follows docs/operations.md, with TLS and a user, under writes of new keys.

## The runs

| run | commit | seed, and what it did | load | verdict |
|---|---|---|---|---|
| C7 | 7ae5512 | 1311: three voters and two readers. At once: kills, pauses, cuts, 6 empty and 2 old disks, 2 replacements, 16 faults of edges, and `FLUSHALL` | 91,126 reads; 23,935 writes | passed: writes resumed in 680 ms at worst |
| C8 | 7ae5512 | 1312: five voters, 5 recoveries among other faults, a replacement, a clock that steps | 34,896; 7,084 | passed: 611 ms |
| F2 | 7ae5512 | 1313: one node at a time is killed, paused, rolled back, cut off, emptied and terminated, twice over; a replacement; 7 faults of edges | 3,968,066 writes: **44,089 a second**, faults included | passed: 409 ms |
| F3 | 7ae5512 | 1314: 5 losses of the majority, each with `perch recover`; 11 faults of edges | 2,734,477: **36,459 a second** | passed: 427 ms |
| O4 | 7ae5512 | A region is lost, returns, and is replaced. The majority is lost, and comes back by each of the three ways. A recovery is interrupted at three steps | 18 checks of all keys; up to about 2,000 writes a second | passed |
| D | 7ae5512 | Twelve faults are planted in C7's record, and a stranger repeats and undoes writes in a flood | | all noticed |
| | | **Earlier** | | |
| C1 | f39c413 | 1301: three voters, all lanes | 22,651 reads; 5,635 writes | **failed**: P34's comment, and the judge did not know the replies of scripts at the replica port |
| C2 | c54833b | 1302: five voters, 5 recoveries | 31,293; 6,933 | **failed**: the two scripts above. The judge now accepts that error, which the documents give |
| F1 | c54833b | 1303: overlapping faults, 2 recoveries, 3 bad disks, a replacement, on three cores | 1,190,354 writes. The cluster was down over half of the time; a quarter of the seconds had over 27,400 | passed |
| C3 | 2bb9b7b | 1311 | | **failed** by its own fault: see below |
| C4 | 6fb5718 | 1311 | | ended by its own fault: see below |
| C5, C6 | 2bb9b7b, 6fb5718 | 1312, as above | 73,514; 14,991 | passed: 616 ms |
| O1 to O3 | c54833b to 6fb5718 | as above | | passed |
| T1 | 6c9cde5 | [An old side restarts](testing-old-disks-and-clocks.md) 40 times with a trimmed log, and 70 with a whole one | 8,344 writes | passed: it stops, and the true side keeps all |
| T2 | 6c9cde5 | The sides meet through the old side's reader, the true side's, or a laggard | | passed: the old side stops |
| T3 | 6c9cde5 | A clock steps or drifts beside a lopsided link: ahead, behind, and with its neighbour restarted | 5 runs, about 450 reads | passed: none stale |
| T4 | 6c9cde5 | A wrong clock is mended while a voter is paused | | passed: all trusted in the end |
| T5 | 6c9cde5, 2bb9b7b | 1321: [scripts under random faults](testing-scripts.md), five regions | 15,535 and 13,498 reads; 975 and 1,684 writes | **failed**, then passed with the fix |

**Two faults of the recorder.** Its seeds, limits and judge did not change when they were mended. Nobody else has read these two changes.

- In C3 it took a voter out of the operator's file before the removal had succeeded. The cluster then stopped, with one of four voters empty and two restarted, and `perch recover` rightly said that it could not reach that voter. With the file that operations.md asks for, copies of the same folders recovered at once.
- In C4 it asked for a change that leaves most voters in one region, which Perch rightly refused. It now passes `--allow-region-majority`.

## The demonstrations of earlier bugs

At f39c413, five at a time on three cores, 38 of 51 were quiet. Of the others:

| demonstration | result |
|---|---|
| `one-pipeline-is-mostly-refused`, and three on promise 5 | They show, as above. |
| `restart-with-a-voter-down-stops-all` | It shows. That is now an assumption of guarantees.md. |
| `one-pause-stops-writes-for-minutes`, `slow-disk-stalls-every-write`, `takeover-is-cold-when-backup-is-down`, `woken-leader-stalls-writes-again` | Void: the cores could not carry their load. Alone on six cores, at 7ae5512, the last three were quiet once, and so was `large-value-breaks-promise-5`. The first has no verdict. |
| `import-fence-reused-after-restore` | An import now reads all of a pipe first, so the first ran wholly after the second. A copy holds both in mid-load by SIGSTOP. The first was fenced off, and all 600,000 keys had the second's value. |
| `old-address-stops-majority` | It adds a removed name again. A copy uses a new name, and is quiet. |
| `failed-recoveries-fork-the-log` | It waits for a log line that is gone. A copy fails the attempts at "Committing" and "Sealing": all four nodes agreed, and had the write. Failed at "Starting" and "Bringing", the last `recover --yes` refused, and named the old disk. |
| `second-recovery-loses-new-writes` | Its "failed" attempts have now committed, so the last recovery refuses two different logs. A copy then recovers the side that served, and has all 20 writes. So do copies that fail the attempts at "Bringing" and "Committing", with no refusal. |

## The promises

| promises | verdict |
|---|---|
| The brief's first four; P1 to P4, P7 to P16, P20 to P28, P30 to P39, P41, P44, P45, P54, P59, P60, P62, P65, P77 | Held in C and F, but for the rows above. |
| The brief's fifth, P49 | Held in all 10 timed pauses at 7ae5512, four of them under the flood. Still broken in the known cases. |
| P78 to P80, P82, P83, P85, P91 | Held in C, F and O. |
| P81 | One of its three warnings was seen. |
| P87, P88, P93 | Held in T1 to T4 and the demonstrations. [Some old sides are not stopped](../bugs/old-side-is-not-always-stopped.md), which was not tried. |
| P89, P90, P92 | Held for go-redis without retries, and in the two demonstrations. |
| P94, P95, P97, P98, P100 to P103 | Held in C, F and T5. |
| P105 | Its exit status held. |
| P64, P106 to P109 | Their demonstrations were quiet. |

**Not checked:** P5, P6, P19, P29, P40, P42, P43, P46 to P48, P50 to P53, P55 to P58, P66 to P76, P84, P86, P96, P99 and P104, beyond what a demonstration touches.
Loss of power: a crash here was SIGKILL. Pauses of minutes, more than five voters, data beyond memory, lost packets, and the edge with TLS or logins. Stock clients other than go-redis, and any with its default retries.
Sentinel clients, transactions and lifetimes under the flood, whose keys are few. `blackbox` and `perch verify` were not run.

## Tests that were changed

| commit | change | verdict |
|---|---|---|
| e9ec727 | `TestR21AnOldDiskStopsBehindARelay` no longer sends the report by hand, and has both kinds of relay. | Stricter. |
| e9ec727 | `TestR15AReportDoesNotBounceThroughARemovedRelay` counts all messages again, and allows 3 in place of 2. | As strict: a bounce has no end. |
| e9ec727 | A node may set its data aside beside a voter that ended under a round trip ago. | Weaker by only what no node can know. A node with right data still may not. |
| 3623714 | `TestDisputeSeeds` lets the operator choose a side once most disks are gone. | Fair. Right data that is set aside, or a wrong answer, still fails the run. |
| 9d3648a | `TestAProofDecidesWhoGivesWay` was deleted. | Weaker, and it still passed. It is back (ccce9b5). |
| 9d3648a, f767c14, eb1f12a, 2bb9b7b, f362b28 | New tests and mutants; the rigs fill in new fields. | No limit or seed changed. |
| d770057 | Two costly scripts loop twice and four times as long, so that they still outgrow their allowance. | The same assertions. |
| 6fb5718 | Four bounds on a stop or a handover rise by about a second, with the rule's own time. Two tests gain a longer stall. | Looser in time, by design, and stricter in safety. |
| cbafb8d | `TestDisputeSeeds` runs `perch recover` when a bare majority of disks is whole and none has joined, or one is sealed. | Fair: operations.md asks for just that. |
| the stock clients' tests | A refused read is excused if a bystander lost its lease and some node's `PING` was 50 ms late. Before, only the test's own stall counted. | Weaker: a stall that Perch itself causes in a bystander is excused too. Answers are still judged, and the simulator keeps the strict limit. |
| the stock clients' tests | A client with default settings may apply writes twice if its own process stood still for 0.6 s at any time in the run. | Weaker than P90, whose shortest excepted delay is 0.9 s. The stall need not be near the repeat. |

Both excuses in the stock clients' tests have since been [taken out](../bugs/flaky-tests.md#a-starved-node).

## Repeated after the last fixes

The same script, with the same seeds, passed at 2527b8e on twelve cores, and noticed its planted faults. The four runs judged 714,000 reads, and the two floods acknowledged 44,488 and 35,995 writes a second. The slowest resume took 696 ms.
