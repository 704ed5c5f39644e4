# The eleventh check from outside

This checks c076bd4, and in part 6da85fc and 8d29dfe, against [the list of promises](../promises.md), whose letters B, V, C and S it uses. Its author wrote none of Perch.
It repeats [the tenth check](outside-check-10.md) with new seeds, in half an hour. Every node was its own process, and each run had its own network namespace.
Up to ten runs shared 18 cores, on a machine with 32 cores and a load average of 40 to 297.

No run showed a fork, a lost write or a stale read. C0 and C7 could not be judged for those.

## What broke

| promise | what was seen | state |
|---|---|---|
| P54, as the brief has it | A restart beside voters without data stopped the cluster until `perch recover`, which lost nothing (C3, C4, C6, U3, R3). In C4, five voters lost power, and two then lost their disks. | [A known issue](../bugs/restart-with-a-voter-down-stops-all.md), which five voters can meet too. C counts it as a failure only after 90 s, as in C4, where it did not see that the command was due. |
| P54, as the brief has it | A restart waited for removed voters that the cluster files still listed (C7). | [A known issue](../bugs/stale-file-holds-up-a-restart.md). |

## A second reading of the tenth check's changes to C

No limit had changed. Five changes accepted more than the documents do, and are now stricter. Runs marked † used the stricter C.

| change | as it was | now |
|---|---|---|
| `OOM` | For any write, beside any full disk, even a reader's. | Only beside a voter's, and never under `ONCE` or for `FLUSHALL`. If nothing else is wrong, a majority must be full. The 3 s of grace are in no document, and stay. |
| go-redis's errors | `TRYAGAIN` with a tab for every client, and the farewell for reads too. | The tab for go-redis alone, whose writes may not get a space. The farewell only for writes. |
| A displaced process | Excused for ever, once its name had had a twin. | Only if it ran beside the twin, and with status 1. That exit occurred only in C2, before this change. |
| An exit on a full disk | Any exit with status 1. | The node must say that there is no space left. |
| A disk that was set aside | An old copy could count as empty too. | Only a disk that was spoiled or cut short. |

An error in reply to a stock client's `WATCH` must now be a documented one too. Timing writes at members only is right, and so is `--allow-region-majority`, without which C0 failed.

One change is true to the guide, but **not as strict**: cluster files that follow the members cannot meet the known issue of stale files. C7 kept the old files, and met it. Later checks should keep such a run.

Our first rule for `OOM` was wrong, and failed F1 and T2. It demanded that deletions go on, but [the guide](../../docs/operations.md#when-disks-fill-up) lets disks as full as these refuse them.
Both records pass without that demand, as do those of C1 to C3, C5 and C6. Nobody else has checked our changes.

Seventeen faults were planted in the records of C5 and T1†, one at a time, and the judge noticed each.

## The runs

Seeds are given without their first digits, 8400. The load is the machine's, at the start and the end. On *uneven* links, voters are up to 260 ms apart, but near to every reader.

| run | seed, and what it did | reads; writes answered | load | verdict |
|---|---|---|---|---|
| | **At c076bd4** | | | |
| B1 | 01: `five`, `flushes`, every short fault | 1,201,498; 296,310 | 40, 114 | passed: 55 resumes, 745 ms at worst |
| V1 | 08: 17 faults | 56,812; 19,102 | 216, 226 | passed: 1 pause, 633 ms |
| C0 | 10: C as it was before the tenth check | 112,311; 28,874 | 120, 219 | **failed** by its own fault: it killed a voter whose removal was rightly refused. **No verdict** on safety |
| C7 | 10: the same, with `--allow-region-majority` | 32,903; 8,776 | 292, 114 | **failed**: P54. **No verdict** on safety |
| C1, T1† | 02, 26: **five stock clients**, 38 SIGTERMs, lost packets, 6 replacements | 204,914; 58,103 | 40, 218 | passed |
| C2 | 03: five voters, 7facdf9 in 30 starts, bad disks, twins, a clock that steps | 55,760; 18,146 | 277, 216 | passed |
| C3 | 04: bad, full and frozen disks, loss of power, no bound, 3 replacements | 97,165; 30,376 | 40, 292 | passed |
| C4 | 05: five voters, bad disks, 23 losses of power, 3 replacements | 84,960; 17,847 | 292, 226 | **failed**: P54. Every other check passed |
| C5, C6 | 06, 07: 27 attempts to recover, beside bad links, and beside bad disks at 128 MiB | 187,467; 48,673 | 40, 280 | passed |
| K1, K2 | 14, 15: **a clock 200 ms slow, and fast**, and one-way delays | 303,103; 66,776 | 112, 214 | passed: it was never trusted again |
| M1†, M2† | 21, 22: three and five voters; **all lose power** as each of 23 **changes of members** returns | 149,255; 39,094 | 154, 202 | passed |
| U1†, U2† | 23, 24: three and five voters; 22 **recoveries on uneven links**, with a minority emptied | 216,587; 38,137 | 154, 133 | passed: each by one run of the command |
| D1† | 25: **real time daemons**, with clocks up to 600 ms apart; 36 times one was killed, frozen, without sources or on its own clock | 161,954; 34,166 | 208, 265 | passed |
| F1†, T2† | 27, 28: only full disks; and twins, bad, full and frozen disks | 250,040; 53,265 | 218, 151 | **failed** by our own rule. Passed when judged again |
| O1 | folders of five earlier releases, and of a format one higher, each after a stop and a crash | 2,000 keys, 12 times | 209, 297 | passed |
| G1, S1 | a removed node runs again; the ten cases | | 226, 119 | passed |
| | **At 6da85fc** | | | |
| K3†, K4† | 830014, which the tenth check failed, and 16: as K1 | 379,607; 81,835 | 292, 91 | passed: it was never trusted again |
| D2† | 29: as D1 | 142,576; 28,878 | 91, 60 | passed |
| M3† | 31: 3 replacements amid crashes and pauses | 118,525; 35,840 | 111, 79 | passed |
| U3† | 32: 16 attempts to recover, on uneven links that also fail | 86,911; 17,378 | 111, 73 | passed |
| T3† | 33: 9 twins, full and frozen disks | 109,825; 23,489 | 111, 75 | passed |
| | **At 8d29dfe** | | | |
| R1† to R4† | 41 to 44: as U1, C5, U3 and C1 | 358,823; 91,225 | 59, 106 | passed |

## The promises

"Held" means only that these runs showed no breach. C includes K, M, U, D, F, T and R.

| promise | verdict | runs |
|---|---|---|
| P1 to P18, P20 to P48 | held; P23 for about 25 commands, and P30, P31 and P40 without long faults | B, V, C, S |
| P19 | held. Nodes had a bound in 1,209 of 1,659 samples. In 120, a node said that its clock disagreed with the voters', which costs only speed and was not traced | D1, D2 |
| P49 to P53, P55, P57 | held: 775 ms at worst | B1; V and C for P49 |
| P54 | **broke** as above. Otherwise held | C4, C7 and others; B, C |
| P56 | held in part: one node came back in time, and one stepped in | B1 |
| P58 to P67, P69 to P75 | held; P61 only for stopped nodes' folders | B, C, S |
| P68 | held | O1, C2 |
| P77 | held | C1, T1, R4, G1 |

**Not checked:** P76. Faults of minutes, seven voters, and twenty nodes. B, V and S after c076bd4, and anything after 8d29dfe. Blocking reads of stock clients, stock clients over TLS, Lettuce and StackExchange.Redis.
Takeovers beside a second fault. A disk that ignores flushes. The README's other known issues, which break their promises whatever is said here.
