# The tenth check from outside

This checks 48e1154, 371e095 and ef4f23d against [the list of promises](../promises.md), whose letters B, V, C and S it uses. Its author wrote none of Perch.
It repeats [the ninth check](outside-check-9.md) with new seeds, in an hour. Every node was its own process, and each run had its own network namespace.
Up to nine runs shared nine cores, on a machine with 32 cores and a load average of 22 to 314. Missed time limits count as failures all the same.

No run showed a fork or a lost write. Three showed stale reads, each with a clock outside its bound. C0 and C12 could not be judged.

## What broke

| promise | what was seen | state |
|---|---|---|
| P12, P13 | A node's clock was 200 ms slow, under a bound of 50 ms, and the node had noticed. When links turned slow one way it trusted that clock again for a moment, and reads there were stale (C13, K2, K5). | [Since addressed](../bugs/slow-links-clear-a-bad-clock.md): in two shorter runs at 7fc04fc the clock was never trusted again (K7, K8). The operator's promise was broken, and [lopsided links are a stated limit](../details/clocks.md#what-cannot-be-noticed). But slow exchanges overruled quick ones that had shown the clock wrong, which can be avoided. It passes with a right clock (K4), and with no bound (K6). |
| P77 | A removed node was started again, and its sentinel named it as master. Stock clients got no service, and four reads of ioredis hung for 180 s (C7, G1). | [Since fixed](../bugs/removed-node-names-itself-master.md). The same script passes at ef4f23d (R12). |
| P54, as the brief has it | A restart beside voters that had lost their data stopped the cluster (C1, C10, R4, R5, R7, R11). So did one with removed voters in the cluster files (C0). | Known issues: [the first](../bugs/restart-with-a-voter-down-stops-all.md), [the second](../bugs/stale-file-holds-up-a-restart.md). After the first, `perch recover` lost nothing. C counts it as a failure only if the command was not yet due, as in C1. |
| P49 | With seven voters, one node's writes resumed after 1,065 ms (C14). | Not traced. The run shared its cores with five others. Alone, at ef4f23d, its seed took 456 ms at worst (C15). |
| P49 | A node with 128 MiB had just taken a 1 MB value, and refused all writes that C timed (C6). | Writes that it got a little later were answered 0.7 s after the pause. |
| P56 | Among twenty nodes, two that kept freezing did not sit out (B4). | That run shared its cores. Alone, the same seed passed (B5). |

## Changes to C

The ninth check's additions to C no longer exist, so most were written again. No limit changed, and every `MISS` is now a failure. All writes must now become visible in the log's order.

C accepts four things that it did not, each as the documents say: `OOM` while a disk is full and for 3 s more, go-redis's forms of `TRYAGAIN` and of the farewell,
the exit of a node whose disk is full, and that of a process which another has displaced. Its cluster files follow the members. [The eleventh check](outside-check-11.md) read these changes, made five stricter, and found that such files hide a known issue.

Its own faults failed five runs. It did not expect the displaced process to exit (X1), timed writes at removed nodes (C1 to C3, C5), and in C2 misread two documented errors.
In C1 it also waited 90 s before it saw that a spoiled disk had been set aside. C7 to C10 repeat the seeds of the last four.

Seventeen faults were planted in the records of C8 and R6, one at a time, and the judge noticed each.

## The runs

Seeds are given without their first digits, 8300. The load is the machine's, at the start and the end. A *bad* disk is old, empty, spoiled or cut short, and a *twin* is a second process under a name.

| run | seed, and what it did | reads; writes answered | load | verdict |
|---|---|---|---|---|
| | **At 48e1154** | | | |
| B1 | 01: `five`, `flushes`, every short fault | 2,050,275; 666,689 | 22, 129 | passed: 55 resumes, 623 ms at worst |
| B2 | 10: `three`; an outage and a cut of 3 minutes each; `roll-bound`, `grow` | 684,239; 104,989 | 161, 236 | passed: 36 resumes, 755 ms |
| V1 | 11: `kestrel`, 28 faults | 164,622; 55,241 | 151, 205 | passed: 9 pauses, 778 ms |
| C0 | 02: C unchanged | 79,982; 19,021 | 23, 168 | **failed**: P54. **No verdict** on safety |
| X1 | 03: a trial of the new faults | 101,479; 33,932 | 77, 205 | **failed** by its own fault |
| C1 | 04: as C10 | 98,102; 33,215 | 202, 139 | **failed**: P54, and its own fault |
| C2 | 05: as C7 | 178,148; 50,655 | 202, 189 | **failed** by its own faults |
| C3 | 06: as C8 | 149,729; 31,989 | 202, 181 | **failed** by its own fault |
| C4 | 07: five voters, 17 attempts to **recover**, 50 losses of power, lost packets, narrow links, 4 replacements | 58,224; 19,073 | 139, 240 | passed |
| C5 | 08: as C9 | 79,803; 26,019 | 189, 147 | **failed** by its own fault |
| C6 | 09: 128 MiB, **1 MB values**, 17 empty and 9 **full disks**, 19 attempts to recover | 117,094; 26,909 | 181, 161 | **failed**: P49 |
| C7 | 05: **five stock clients**, 18 SIGTERMs, lost packets, 4 replacements | 155,525; 44,513 | 161, 227 | **failed**: P77 |
| C8 | 06: five voters, 22 **bad disks**, 8 **twins**, 4 replacements | 125,459; 27,686 | 161, 169 | passed |
| C9 | 08: five voters, **7facdf9 in 40 starts**, 16 bad disks, 8 twins, a clock that steps | 75,693; 24,591 | 227, 226 | passed |
| C10 | 04: three voters, 20 bad, 8 full and 11 **frozen disks**, no bound, `FLUSHALL` | 77,123; 26,304 | 163, 173 | passed |
| C12 | 12: as C14. Its disks' images were deleted by mistake | | 226, 274 | **no verdict** |
| C13 | 13: stock clients, long pipelines, a clock that steps, a pause and a cut of 3 minutes | 144,369; 55,352 | 170, 314 | **failed**: P13 |
| C14 | 12: **seven voters**, 18 bad disks, 5 twins, 3 replacements | 69,054; 26,378 | 154, 231 | **failed**: P49 |
| K1, K2, K5 | 13, 14, 14: **a clock 200 ms slow**, and only delays | 288,615; 64,820 | 170, 163 | K1 passed. K2 and K5 **failed**: 4 and 11 stale values |
| K3, K4, K6 | 13, 14, 14: the same with a right clock, twice, and with no bound | 297,317; 65,961 | 170, 163 | passed |
| G1 | a removed node runs again, twice; and once it does not | | 154, 226 | **failed** twice: P77. The control passed. A first draft of the script formed no cluster |
| S1 | the ten cases | | 22, 57 | passed |
| D1 | 20 scripts of the first release's bugs | | up to 279 | none showed its bug, by their output |
| | **At 371e095** | | | |
| R1 | 101: as B1 | 1,255,390; 318,934 | 263, 155 | passed: 55 resumes, 682 ms |
| R2 to R7 | 102 to 107: as C7, C9, C10, C8, C4 and C6, with 15 replacements in all | 500,790; 139,354 | 263, 251 | passed: 711 ms |
| R8, R9 | 108: as V1, with 18 faults; and S | 53,089; 18,335 | about 230 | passed |
| | **At ef4f23d** | | | |
| R10, R11 | 202, 204: as C7 and C10 | 154,837; 46,474 | 155, 100 | passed: 560 ms |
| R12 | as G1 | | 98, 111 | passed |
| B4 | 15: **twenty nodes**: `pause-leader`, `noise`, `desert`, `kill-region` | 596,014; 53,834 | 118, 135 | **failed**: P56 |
| B5 | 15: as B4, alone but for its first minute | 1,244,966; 111,560 | 96, 99 | passed: 19 resumes, 704 ms |
| C15 | 12: as C14, alone | 92,573; 33,084 | 99, 77 | passed: 456 ms |
| | **At 7fc04fc** | | | |
| K7, K8 | 14: as K2, for half as long | 108,886; 23,749 | 73, 89 | passed |

In each failed run but C0 and G1, every check that is not named passed. The stock clients ran the blocks of [clients.md](../../docs/clients.md) as they stood at each commit.

## The promises

"Held" means only that these runs showed no breach. C includes K, and R2 to R7, R10 and R11.

| promise | verdict | runs |
|---|---|---|
| P1 to P11 | held, also through loss of power, and with a minority of bad disks | B, V, C, S |
| P12, P13 | **broke** with a clock outside its bound. Otherwise held | C13, K2, K5; B, V, C |
| P14 to P18, P20 to P48 | held; P23 for about 25 commands, and P35 for five clients | B, V, C, S |
| P49 | **missed** twice, as above. Otherwise held | C6, C14; B, V, C |
| P50 to P53, P55, P57 | held | B1, B2, R1 |
| P54 | **broke** as above. Otherwise held | C0, C1 and others; B, C |
| P56 | **missed** on shared cores. Otherwise held, also when the neighbours failed | B4, B5 |
| P58 to P67 | held; P61 only for stopped nodes' folders | B, C, S, D1 |
| P68 | held as far as folders passed between 7facdf9 and these commits | C9, R3 |
| P69 to P75 | held | S |
| P77 | **broke** before ef4f23d | C7, G1; R10, R12 |

**Not checked:** P19, P76 but for a few scripts of D1, and the rest of P68. Commits after ef4f23d, but for K7 and K8, and V and S at that commit. Lettuce, StackExchange.Redis, and stock clients over TLS.
Takeovers beside a second fault. A disk that ignores flushes. The scripts of 580e070's bugs, which were run apart from this check. The README's other known issues, which break their promises whatever is said here.
