# The eighth check from outside

This checks eb4c543 and, from the run marked below, 441d1ae against [the list of promises](../promises.md), whose letters B, V, C and S it uses. Its author wrote none of Perch.
It repeats [the seventh check](outside-check-7.md) with new seeds, in half an hour. Every node was its own process, and each run had its own network namespace.
Up to five runs shared six cores, on a machine with 32 cores and a load average of 30 to 130. Missed time limits count as failures all the same.

No run of B, V or C showed a fork, a lost write or a stale read, with the documented settings. Scripts that aim at known bugs did.

## What broke

| promise | what was seen | state |
|---|---|---|
| P58, and so P12 | `perch restore` took an emptied machine of a running cluster, under a new name. Both clusters then served (F1). | The same script passes at 441d1ae (F2). |
| P4, P12, P14 | A voter came back with the disk and the cluster file of its one-voter days, and gave a stale read (S1, S2). | [A known issue](../bugs/old-disks-go-on-alone.md). |
| P3 | Two recoveries on an old disk failed, and an acknowledged write was gone at all nodes (`failed-recoveries-fork-the-log` in D1 and D2). | Nothing forked, and the voter that had the write lists it in `data/DISPLACED`. [A known limit](../bugs/failed-recovery-on-an-old-disk.md#what-no-system-can-avoid). |
| a right answer, beside P35 | A sentinel that had been cut off corrected its guess of a master. go-redis with its default retries applied 40 writes twice, and node-redis without `sendOnce` 59 (F1). | With the documented settings none did. b7efee4 aims at it, and was not run. |
| P54, as the brief has it | With one of three voters down, restarting another stopped the cluster (D1). In C7, two of five voters had lost their data when the others restarted, and three good disks waited. | [A known issue](../bugs/restart-with-a-voter-down-stops-all.md). In C7, `perch recover --yes` then lost nothing. |
| P49 | After a pause of the leader alone, writes at one reader resumed in 1,247 ms (J1). | Seen once, and not traced. Six Node.js clients and other runs shared its three cores. |
| P52, P54, P55 | Twenty nodes had no fault, but shared six cores with three other runs. They did not hold their leases, and 3 of 23,420 writes took up to 4.5 s (B3). | Not traced. The harness itself stood still again and again. The same seed passed with the cores to itself (B4). |
| P76 | `every-subscriber` failed up to 6% of some of the victim's requests (A1). | [A known issue](../bugs/handover-fails-plain-clients.md). |
| P76 | `blocked-reads` timed out 3% of the victim's large requests, and `subscription-churn` cost a lease (A1). | Not traced. Nodes waited 5 to 6 s for each second on a processor. Both passed in the seventh check. |

## The change to B's judge

ea8a3e0 changed B after a failed run of the seventh check. **The judge was wrong, but the change was not as strict.**

The judge counted a `SCAN` on a connection to a killed process, which no node could have answered. In the failed run that node had been killed in the fault before, and the connection's end came back in 72 µs.
That fits a connection that was already dead, though the record is gone and cannot prove it. The new test fails with the old `scan`.

But the new judge excused any broken connection from before the fault, even if its node had never been stopped. A made-up record of such a node, which closes an idle connection, failed the old judge and passed the new one.
086cdb9 now demands that an earlier fault stopped the node, and tests that. This was read, not run. It still excuses a connection that was idle through a mere pause, as B's other checks do.

## The runs

Seeds are given without their first digits, 7200. The load is the machine's, at the start and the end.

| run | seed, and what it did | reads; writes answered | load | verdict |
|---|---|---|---|---|
| | **At eb4c543** | | | |
| B1 | 01: `five`, `flushes`, every short fault | 1,057,027; 235,931 | 32, 78 | passed: 55 resumes, 638 ms at worst |
| C1 | 03: three voters, **all lose power together** 9 times, 2 replacements, 128 MiB | 78,090; 18,441 | 32, 54 | passed |
| C2 | 05: three voters, five stock clients, many SIGTERMs among kills and cuts | 97,721; 20,008 | 54, 103 | passed |
| C3 | 06: five voters, 13 emptied or spoiled disks, 57 losses of power, **14 successes of `recover --yes`** | 58,482; 14,049 | 103, 99 | passed |
| S1 | all 18 cases | | 32, 85 | 17 passed. The old disk with its old file **failed** |
| S2 | eight of them again | | 85, 91 | seven passed, and the same one **failed** |
| F1 | 22 runs of the scripts that first showed the bugs found since fd36bc2 | | 40, 93 | 19 passed, two of them by their output alone. Two **failed** as above, and one did not start |
| | **At 441d1ae** | | | |
| B2 | 02: `three`; an outage and a cut of 150 s each; `roll-bound`; leaders in turn | 350,986; 42,483 | 78, 73 | passed: 36 resumes, 769 ms |
| B3 | 13: twenty nodes, beside three other runs | 174,553; 23,207 | 119, 115 | **failed** before its first fault, as above. Its checks of safety passed |
| B4 | 13: **twenty nodes**, alone: `calm`, `part-region`, `noise`, `desert` | 500,645; 48,571 | 70, 78 | passed. A node that sat out was back in 1.9 s |
| V1 | 04: `kestrel`, 35 faults | 66,685; 22,935 | 91, 89 | passed: 8 pauses, 799 ms |
| C4 | 07: five voters, **mixed with 5f1066c** in 26 of 55 starts; 10 bad disks, 3 replacements, no bound, `FLUSHALL` | 85,155; 25,657 | 99, 86 | passed |
| C5 | 08: five voters, 7 second processes under a name, 17 faults of real chronyds, 13 frozen and 8 bad disks, four stock clients | 75,816; 19,086 | 86, 129 | passed |
| C6 | 10: as C3 with three voters and node-redis: 11 harmed disks, 44 losses of power, 14 recoveries | 102,422; 20,413 | 89, 120 | passed |
| C7 | 11: five voters, 13 harmed disks, **5 of them old**, 56 losses of power, 10 recoveries | 53,943; 10,844 | 120, 66 | **failed**: P54. The harness does not recover for a voter whose file it has cut. Every other check passed |
| C8 | 12: mixed with 5f1066c, with recoveries and blackouts | | 66 | **no verdict**: two lanes of the harness deadlocked |
| C9 | 12: as C8, without blackouts | 27,472; 7,598 | 78, 59 | passed: 7 recoveries, 25 losses of power |
| T1 | 09: 10 takeovers, 9 with a next leader that is slow, paused, dead or cut off | 116,624; 21,348 | 129, 52 | passed: 990 ms |
| J1 | 14: a control, with `sendOnce` and `only-watched` taken out | 93,122; 23,792 | 52, 95 | **failed**, as it should: 28 writes ran twice, one transaction ran unwatched, and four other checks failed with them. It also missed P49 |
| F2 | the renamed machine; a run of `MULTI`s in a handover; a voter replaced during a recovery | | 116, 119 | passed |
| D1 | 20 scripts of older bugs | | 93, 116 | 18 passed, and one **failed**: P54. `backup-folder-hides-cut-log` **failed** by its own fault: it cannot parse the message with which a sole voter now stops |
| D2 | that script, mended; the failed recoveries again; F1's script that had not started | | 78, 98 | passed, but see P3 |
| A1 | 13 rows of `TestAbuse`, on three shared cores | | 73, 95 | **failed** in 3 |

C's drivers for ioredis, node-redis and redis-py now run the blocks of [clients.md](../../docs/clients.md) exactly as they stood at eb4c543. They also make watched transactions: 446 were acknowledged in C2, C5 and C6, none of them against its watch.
In C3, C6 and C7, disks are harmed while recoveries run, and `--yes` was never refused for a replaced voter.

## The promises

"Held" means only that these runs showed no breach.

| promise | verdict | runs |
|---|---|---|
| P1, P2 | held, also through loss of power. But see P3 | B, V, C; C1, C3, C6, C7 |
| P3 | **broke** by a recovery on an old disk. Otherwise held | D1, D2; B1, C3 to C7 |
| P4, P12, P14 | **broke** for an old disk with its old file, and P12 also with P58. Otherwise held | S1, S2, F1; B, V, C |
| P5, P6, P7 | held | B1, V1, S1, F1, C3 to C7 |
| P8 to P11, P13, P15 to P18, P20 to P22 | held, also with two releases. The second cluster of F1 is another log | B, V, C |
| P19 | held. Nodes had a bound in 657 of 987 samples, but nearly all had the same true clock | C5 |
| P23 to P29 | held, P23 for about 25 commands | B, C, S1 |
| P30 to P32, P40 | held, through faults of over 2 minutes | B2 |
| P33, P34 | held | C |
| P35 | held for all five clients, **now also for node-redis's writes** | C2, C5, C6, F1 |
| P36 to P39, P41 to P48 | held | B, C, S1 |
| P49 | **missed** once, on shared cores. Otherwise held, also with a second sick voter | J1; B, V, C, T1 |
| P50, P51, P53, P57 | held | B1, B2, C, F1 |
| P52, P55 | **missed** by twenty starved nodes. Otherwise held | B3; B, C |
| P54 | **broke** as above. Otherwise held | D1, C7, B3; B, C |
| P56 | held, with twenty nodes | B4 |
| P58 | **broke** at eb4c543 for a renamed machine. Held otherwise, and for that case at 441d1ae | F1; S1, F2 |
| P59 to P67 | held, P60 also beside emptied and spoiled disks | B1, C1, C3, C4, C6, C9, S1 |
| P68 to P75 | held | S1 |
| P76 | **broke** for users against each other. Strangers took nothing, with 46,000 connections | A1; S1 |
| P77 | held | C |

**Not checked:** commits after 441d1ae, and S and B1 at that commit. Lettuce and StackExchange.Redis. Stock clients over TLS, and go-redis 8. Lost packets, large values and full links during a takeover.
A disk that ignores flushes. Faults of over 150 s. Most rows of `TestAbuse`. The Go client's long replies. A removed node's key. The README's other known issues, which break their promises whatever is said here.
