# The ninth check from outside

This checks bab3438 and, in the last three runs, 5af79c5 against [the list of promises](../promises.md), whose letters B, V, C and S it uses. Its author wrote none of Perch.
It repeats [the eighth check](outside-check-8.md) with new seeds and six more kinds of fault, in 45 minutes. Every node was its own process, and each run had its own network namespace.
Up to five runs shared seven cores, on a machine with 32 cores and a load average of 13 to 210. Missed time limits count as failures all the same.

No run of B, V or C showed a fork, a lost write or a stale read. C4 could not be judged on those. Scripts that aim at known bugs showed all three.

## What broke

| promise | what was seen | state |
|---|---|---|
| P4, P12, P14 | A voter came back with the disk and the cluster file of its one-voter days, and gave a stale read (S1). | [A known issue](../bugs/old-disks-go-on-alone.md). |
| P3 | Two recoveries on an old disk failed, and an acknowledged write was gone at all nodes (`failed-recoveries-fork-the-log` in D1, which exits with 0 as nothing forked). | [A known issue](../bugs/failed-recovery-on-an-old-disk.md). |
| P8, P60 | A replaced voter's `data/PROCESSES` was deleted, and `perch recover --yes` forked the log with no warning (F2). | [Since fixed](../bugs/missing-processes-file-hides-a-replacement.md). The same script passes at 5af79c5 (G3). |
| P54, as the brief has it | With one of three voters down, restarting another stopped the cluster (D1). So did restarts after one voter of four (C4), or two of five (C7), had lost their data. | [A known issue](../bugs/restart-with-a-voter-down-stops-all.md). In C7, `perch recover` then lost nothing. In C4, `--yes` was refused for a folder that had been back to an earlier release, [as documented](../bugs/replaced-voter-still-consents.md). |
| P49 | With 0.1% of packets lost and 5,000 writes a second, writes resumed after up to 2,567 ms (D1). | That run shared two cores with several others. Alone on seven, the same script took 701 ms at worst (D3). [Lost packets are a known issue](../bugs/packet-loss-breaks-promise-5.md). |
| P56 | Among twenty nodes, one that sat out was not back after 90 s. Another kept freezing and did not sit out (B3). | The first was due back when nearly the whole cluster stalled, with 75 lapsed leases in 2 s and no fault. It was back 72 s after that, and [such a gap counts as a freeze](../../docs/operations.md). The second was not traced. Neither was run again. |
| P76 | `every-subscriber` failed up to 7% of some of the victim's requests (A1). | [A known issue](../bugs/handover-fails-plain-clients.md). |
| P76 | In `open-transactions` one node lost its lease once, and in `many-arguments` all three did (A1). The victim's commands all succeeded. | Seen once, and not traced. Nodes waited about 1 s for each second on a processor. Both passed in the eighth check. |

## Three faults of C itself

**It could time a pause by a write that it had not yet sent.** It judges P49 and P51 by each node's tagged writes, and drew those at random. At a low rate, a node could get none for a second.
In C2, the reader's first came 914 ms after the pause, and took 132 ms. Its other writes had resumed at 560 ms. In N3, two nodes' first came after 936 ms and over 1.5 s, while one of them answered other writes at 490 ms.
**The miss in J1 of the eighth check has the same cause.** Its record shows the first tagged write sent at 1,090 ms, and others answered from 375 ms on.
C now sends a tagged write whenever a node has had none for 140 ms. The judge and its limits are unchanged. C8 and N6 repeat those two seeds. Nobody else has checked this change, or the next.

**It did not know `OOM`,** since it had never filled a disk. It now accepts that error for a write while some disk is full, and for 3 s more. Such a write must still have had no effect. N5 repeats N1's seed.

**It could not answer the question of `perch recover`,** so C4 ended with no log to judge by. It now answers yes, once it has already failed the run.

Ten faults were planted in the record of C1, one at a time, and the judge noticed each.

## The runs

Seeds are given without their first digits, 8100. The load is the machine's, at the start and the end. N is C with the new faults:
up to 30% of packets lost, links that trickle, links dead for 10 to 20 s, cuts that flap, slow disks and full disks.

| run | seed, and what it did | reads; writes answered | load | verdict |
|---|---|---|---|---|
| | **At bab3438** | | | |
| B1 | 01: `five`, `flushes`, every short fault | 1,105,868; 249,090 | 13, 92 | passed: 55 resumes, 638 ms at worst |
| B2 | 02: `three`; an outage and a cut of 150 s each; `roll-bound`; leaders in turn | 328,666; 43,727 | 92, 185 | passed: 36 resumes, 763 ms |
| B3 | 13: **twenty nodes**, alone: seven faults, with `noise`, `desert` and `kill-region` | 890,617; 86,505 | 72, 99 | **failed**: P56. Its checks of safety passed |
| V1 | 04: `kestrel`, 28 faults | 67,503; 22,957 | 162, 125 | passed: 9 pauses, 862 ms |
| C1 | 03: three voters, **all lose power together** 9 times, 2 replacements, 128 MiB | 94,233; 21,304 | 13, 97 | passed |
| C2 | 05: three voters, five stock clients, 15 SIGTERMs among kills and cuts | 164,690; 39,336 | 97, 98 | **failed** by its own fault: 1,046 ms. Every other check passed |
| C3 | 06: five voters, 16 emptied or spoiled disks, 62 losses of power, 12 attempts to recover | 68,648; 15,848 | 98, 161 | passed |
| C4 | 07: five voters, **mixed with 5f1066c**; bad disks, replacements, no bound, `FLUSHALL` | | 161, 122 | **failed**: P54. **No verdict** on safety |
| C5 | 08: five voters, 8 second processes under a name, 17 faults of real chronyds, 19 frozen and 9 bad disks, four stock clients | 78,452; 22,918 | 122, 201 | passed |
| C6 | 10: as C3 with three voters and node-redis: 15 harmed disks, 43 losses of power, 13 attempts to recover | 107,676; 19,637 | 201, 132 | passed |
| C7 | 11: five voters, 4 harmed disks, 18 losses of power, 5 attempts to recover | 20,900; 4,575 | 133, 72 | **failed** in its second round: P54. Every other check passed |
| C8 | 05: as C2 | 163,126; 41,440 | 132, 101 | passed: 522 ms |
| C9 | 07: as C4, with 5f1066c in 35 of 69 starts, 11 bad disks and 3 replacements | 73,477; 23,850 | 161, 95 | passed. It did not meet C4's state |
| N1 | 15: three voters, 17 **full disks**, lost packets, dead links, 93 losses of power, 13 attempts to recover | 68,384; 13,387 | 35, 92 | **failed** by its own fault: 330 times `OOM`. Every other check passed |
| N2 | 16: five voters, 15 **narrow** and 9 **dead links**, 14 **slow disks**, 3 replacements | 84,791; 21,839 | 92, 85 | passed |
| N3 | 17: five stock clients, 9 **flapping cuts**, 17 spells of **lost packets**, 8 SIGTERMs | 128,123; 27,857 | 85, 154 | **failed** by its own fault: 2,092 ms. Every other check passed |
| N4 | 18: **mixed with 441d1ae**; 26 full and 7 old disks, 10 blackouts, narrow links, 128 MiB | 53,748; 14,579 | 154, 99 | passed |
| N5 | 15: as N1 | 75,548; 17,275 | 99, 200 | passed |
| N6 | 17: as N3 | 132,064; 35,147 | 200, 161 | passed: 596 ms |
| N7 | 19: five voters, 10 attempts to **recover beside narrow links, dead links and slow disks** | 57,895; 18,339 | 157, 133 | passed |
| T1 | 09: 10 takeovers, 9 with a next leader that is slow, paused, dead or cut off | 117,769; 23,282 | 185, 162 | passed: 896 ms |
| S1 | all 18 cases | | 13, 93 | 17 passed. The old disk with its old file **failed** |
| F1 | the 22 scripts of the eighth check's F1 | | 93, 157 | passed, some by their output alone. No client of a healed sentinel wrote twice |
| F2 | 11 more runs of scripts that first showed recent bugs: detours, manifests, the record of processes, a flapping cut | | 157, 83 | 10 passed, and one **failed** as above |
| D1 | 24 scripts of older bugs | | 83, 157 | 21 passed, but see P3. Two **failed**: P49 and P54. `woken-leader-wipes-running-majority` ran out of time, with **no verdict** |
| D2 | that script, with more time | | 139, 83 | passed |
| D3 | `packet-loss-breaks-promise-5`, alone | | 99, 73 | passed |
| A1 | 13 rows of `TestAbuse`, alone but for the last two or three | | 73, 86 | **failed** in 3 |
| | **At 5af79c5** | | | |
| G0 | 20: three copies of G1, started by mistake with one log | | | stopped after a minute: **no verdict** |
| G1 | 20: five voters, 12 emptied or spoiled disks, 43 losses of power, 8 dead links, 11 attempts to recover | 78,528; 19,270 | 79, 60 | passed |
| G2 | 21: three voters, **mixed with bab3438** in 31 of 53 starts; four stock clients, 12 bad disks, flapping cuts, 2 replacements | 146,795; 35,246 | 79, 59 | passed |
| G3 | 22: as N1; also the scripts of the deleted record of processes and of the deaf voter on a detour | 128,607; 23,663 | 79, 57 | passed |

The machine's own wall clock stepped during G1 to G3, so they did not judge whether keys ended early.

The stock clients ran the blocks of [clients.md](../../docs/clients.md) exactly as they stood at each commit.

## The promises

"Held" means only that these runs showed no breach. C includes N and G.

| promise | verdict | runs |
|---|---|---|
| P1, P2 | held, also through loss of power on full disks. But see P3 | B, V, C; C1, N4, N5 |
| P3 | **broke** by a recovery on an old disk. Otherwise held | D1; B1, C3, C5 to C7, C9, N4 |
| P4, P12, P14 | **broke** for an old disk with its old file. Otherwise held | S1; B, V, C |
| P5, P6, P7 | held. P6 also on real full disks: 26 nodes exited with status 1 | B1, V1, S1, F1, F2, C3, N1, N4, N5 |
| P8 | **broke** at bab3438 with a deleted record of processes, and so did P12 and P60. Otherwise held, and for that case at 5af79c5 | F2; B, V, C |
| P9 to P11, P13, P15 to P18, P20 to P22 | held, also with two releases | B, V, C |
| P19 | held. Nodes had a bound in 741 of 1,077 samples, but nearly all had the same true clock | C5 |
| P23 to P29 | held, P23 for about 25 commands, and P25 now also for `OOM` under faults | B, C, S1 |
| P30 to P32, P40 | held, through faults of over 2 minutes | B2 |
| P33, P34 | held | C |
| P35 | held for all five clients, also with flapping cuts and lost packets | C2, C5, C6, C8, N3, N6, F1, F2 |
| P36 to P39, P41 to P48 | held | B, C, S1 |
| P49 | **missed** with lost packets on starved cores. Otherwise held, also with a second sick voter | D1; B, V, C, T1, D3 |
| P50 to P53, P55, P57 | held, P51 apart from C's own fault in N3 | B, C, F1, F2 |
| P54 | **broke** as above. Otherwise held | D1, C4, C7; B, C |
| P56 | **missed** by twenty nodes on seven cores. Its part about failed neighbours was not reached | B3 |
| P58, P59, P61 to P67 | held | B1, C, S1, F1, D1 |
| P60 | **broke** as P8 did. Otherwise held, also beside bad disks and bad links | F2; C3, C6, C7, N5, N7 |
| P68 to P75 | held | S1 |
| P76 | **broke** for users against each other. Strangers took nothing, with 48,000 connections | A1; S1 |
| P77 | held | C |

**Not checked:** commits after 5af79c5, and B, V and S at that commit. Lettuce and StackExchange.Redis. Stock clients over TLS, and go-redis 8. Large values on narrow links, and full links, during a takeover.
A disk that ignores flushes. Faults of over 150 s. Most rows of `TestAbuse`. The Go client's long replies. A removed node's key. The README's other known issues, which break their promises whatever is said here.
