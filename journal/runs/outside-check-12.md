# The twelfth check from outside

This checks 8d29dfe against [the list of promises](../promises.md), and tries to break the fixes 6da85fc and 8d29dfe. Its author wrote none of Perch.
It repeats the main runs of [the tenth check](outside-check-10.md), with its programs unchanged and new seeds. Every node was its own process, and each run had its own network namespace.
All runs shared 14 cores, on a machine with a load average of 58 to 126.

No run showed a fork or a lost write. Three showed stale reads, each with a clock outside its bound. Every run had a verdict.

## What broke

| promise | what was seen | state |
|---|---|---|
| P12, P13 | A node's clock was 200 ms slow, under a bound of 50 ms, and the node had proved it. Its links turned much slower one way and quicker the other. It trusted that clock again, and reads there were stale (K1, K2). | [Since fixed](../bugs/slow-links-clear-a-bad-clock.md), as this check's author proposed. The same scripts pass at e896267 (K7). |
| P54, as the brief has it | The cluster stopped six times until `perch recover` was run (C2, C3, C6). | [A known issue](../bugs/restart-with-a-voter-down-stops-all.md), which C does not count as a failure. Nothing was lost. |

Two other runs failed:

- **D1.** The judge noticed 16 of 17 planted faults. The other moves a read 15 s later, but no write to its key was answered in that time, so the read was still right. In two other records it noticed all 17 (D2).
- **One layout of E2** had no service in 15 s. One of its two running voters could hear nobody, so no majority was in touch. It does the same at 1d65c85 (E4).

## The runs

Seeds are given without their first digits, 8500. Each K run has three voters and a bound of 50 ms. Delays are those of the ways to and from one node, which in K1 to K5 begin at 20 ms each.

| run | seed, and what it did | reads; writes answered | verdict |
|---|---|---|---|
| | **At 8d29dfe** | | |
| B1 | 01: `five`, `flushes`, every short fault | 1,194,889; 291,303 | passed: 55 resumes, 577 ms at worst |
| V1 | 08: `perch verify`, 23 faults | 54,925; 18,427 | passed: 8 pauses, 698 ms |
| C1 | 02: five stock clients, 15 SIGTERMs, lost packets, 3 replacements | 120,298; 34,269 | passed: 565 ms |
| C2 | 03: five voters, 7facdf9 in 24 starts, 11 bad disks, 3 twins, a clock that steps | 71,889; 24,061 | passed: 477 ms |
| C3 | 04: three voters, 9 bad, 7 full and 8 frozen disks, 6 twins, no bound | 106,335; 33,263 | passed: 665 ms |
| C4 | 05: five voters, 15 losses of power, 11 bad disks, 7 twins | 89,482; 22,500 | passed: 627 ms |
| C5 | 06: five voters, 13 attempts to recover, 30 losses of power, narrow links | 32,912; 10,989 | passed: 563 ms |
| C6 | 07: 128 MiB, 1 MB values, 16 empty and 9 full disks, 15 attempts to recover | 124,803; 24,445 | passed: 590 ms |
| G1, S1 | a removed node runs again; the ten cases | | passed |
| D1 | faults planted in C5's record | | **failed** by its own fault |
| D2 | the same in C1's and C3's | | passed |
| K1 | **a clock 200 ms slow**; delays turn to 370 and 10 ms. Two runs | 10,984 reads | **failed** in 10 rounds of 10: 1,449 stale |
| K2 | the way from the node slows to 120 ms by degrees; then 370 and 20 | 8,348 reads | **failed** in 5 of 5: 790 stale |
| K3, K4 | 370 and 20, at once and by degrees | 10,810 reads | passed |
| K5 | as K1, with a right clock | 3,545 reads | passed |
| K6 | right clocks on links that slow one way and then both; a bad clock set right behind slow links | | passed: all trusted in the end |
| E1 | nine **recoveries** of five voters, eight beside a voter that cannot hear the owner; up to 120 MB written first | | passed: service within 7 s |
| E2 | 01 to 12: recoveries with random dead and slow links, readers and empty disks | | 11 passed. Seed 02 **failed**, as above |
| E3 | 21 to 32: as E1, with random further dead and slow links | | passed: within 4 s |
| | **At 1d65c85** | | |
| E4 | three cases of E1, and seed 02 of E2 | | the three passed. Seed 02 **failed** |
| | **At e896267** | | |
| K7 | as K1 and K2. Both had also passed on a trial build with the same rule | 10,748 reads | passed: 0 stale |
| K8 | as K6; and a node restarts with a right clock across a round trip of 260 ms that has grown to 270 | | passed |

No E run showed an acknowledged key missing.

## The promises

But for the two rows above, these runs showed no breach of the promises that they cover.

**Not checked:** P19, P56, P76, and P68 beyond folders that passed between 7facdf9 and 8d29dfe. Commits after 8d29dfe, but for K7 and K8. Long outages, seven voters, twenty nodes, and whatever else the tenth check left out.
`clock_source = "daemon"` was only read. It uses the same comparison, and a slew clears no measurements, so the cost in [the fix's page](../bugs/slow-links-clear-a-bad-clock.md) should apply to a daemon that corrects its time.

## At e896267

Another tester repeated five runs, with the stricter judge of [the eleventh check](outside-check-11.md). C1, C2 and C4 had only four or five rounds. All passed.

| run | seed | reads; writes answered |
|---|---|---|
| `perch verify` | 860008 | 53,919; 18,456 |
| C1: stock clients | 860002 | 116,527; 21,340 |
| C2: mixed releases | 860003 | 72,299; 16,557 |
| C4: faults of processes, links and disks, and changes of members | 860005 | 130,693; 16,773 |
| a clock 200 ms slow, and delays | 860014 | 165,540; 24,020 |

A script of that tester's still showed stale reads with a clock outside its bound. [The mend for that](../bugs/slow-links-clear-a-bad-clock.md) is de5bc06.
It also found [a good clock that is blamed](../bugs/old-proof-blames-a-good-clock.md), which is open.

## At de5bc06

One more tester checked the last change to the code. No run showed a fork, a lost write or a stale read. `blackbox` was not run.

| run | seed | reads; writes answered | verdict |
|---|---|---|---|
| `perch verify` | 870008 | 56,095; 19,151 | passed |
| C1 | 870002 | 79,992; 21,247 | passed |
| C2 | 870003 | 53,776; 18,258 | passed |
| C3 | 870004 | 66,197; 22,103 | passed |
| C4 | 870005 | 85,235; 21,204 | **failed**: P54, by [a stale cluster file](../bugs/stale-file-holds-up-a-restart.md). Its checks of safety passed |
| C5 | 870006 | 53,646; 16,574 | passed |
| C6 | 870007 | 116,099; 26,142 | passed |
| a clock 200 ms slow, and delays | 870014 | 125,760; 27,506 | passed |

C3, C4 and C6 also had [a stop until `perch recover`](../bugs/restart-with-a-voter-down-stops-all.md). The ten cases of S passed, and the judge noticed 17 planted faults.
Scripts aimed at the clocks still showed [stale reads with a clock outside its bound](../bugs/slow-links-clear-a-bad-clock.md) (P12, P13).

The seven scripts of 580e070's bugs that judge time ran five times each, on four cores of their own. Six were quiet each time. [`takeover-with-a-second-sick-voter`](../bugs/takeover-with-a-second-sick-voter.md) showed each time.
