# The seventh check from outside

This checks fd36bc2 against [the list of promises](../promises.md), whose letters B, V, C and S it uses. Its author wrote none of Perch.
Every node was its own process, and each run had its own network namespace. Most runs had three cores, some of them shared with a second run.
The machine had 32 cores and a load average of 60 to 160. Time limits counted as failures all the same, and so did every line that C used to print as `MISS`.

No run of B, V or C showed a fork, a lost write or a stale read. Scripts that aim at known issues did.

## What broke

| promise | what was seen | state |
|---|---|---|
| P58, and so P4 and P12 | Three voters restarted, one of them empty, so the cluster waited. Ten seconds later `perch init`, with a file that named only the empty one, formed a second cluster. There an acknowledged key read as absent (S2, K1). | [A known issue](../bugs/restore-beside-a-cluster-without-leases.md), now shown on real processes. The same case passes at aa6ffee (S4). |
| P4, P12, P14 | A voter came back with the disk and the cluster file of its one-voter days, out of the others' reach, and gave a stale read (D3). With today's file it refused. | [A known issue](../bugs/old-disks-go-on-alone.md). |
| P3 | Two recoveries on an old disk failed, and an acknowledged write was gone at all nodes. The reader that had it set its data aside (`failed-recoveries-fork-the-log` in D2). | The script passes, since nothing forked. We take it for [a recovery that took effect](../bugs/failed-recovery-on-an-old-disk.md#what-no-system-can-avoid), and did not trace it. |
| P35 | With the settings of clients.md, node-redis applied writes twice when its node was killed: 7 in C7, and 15 of 2,236 in N1. | That page admits it. With `maxCommandRediscovers: 0` none applied twice (C9, N1), and writes in flight failed instead. [Since fixed](../bugs/node-redis-resends-writes.md). |
| P49 | The next leader paused 300 to 400 ms after the first. Writes resumed after up to 1,079 ms in T2, and 1,107 in D4. | [A known issue](../bugs/takeover-with-a-second-sick-voter.md). |
| P49 | With lost packets, one takeover took 1,147 ms, at a load of 143 (D5). | [A known issue](../bugs/packet-loss-breaks-promise-5.md). |
| P54 | In C1 a restart of the majority waited for a removed voter that the files still listed. | [A known issue](../bugs/stale-file-holds-up-a-restart.md). |
| P54, as the brief has it | With one of three voters down, restarting another stopped the cluster (D2). | [A known issue](../bugs/restart-with-a-voter-down-stops-all.md). |
| P76 | The row `every-subscriber` failed up to 9% of some of the victim's requests (A2). | [A known issue](../bugs/handover-fails-plain-clients.md). |
| P76 | On three starved cores, floods of writes failed up to 13% of some of the victim's requests, and two floods of reads cost leases (A1, A2). | Not traced. Nodes waited 3 to 4 s for each second on a processor. The same rows passed on six cores (A3, A4). |

**In doubt: P56.** In B3, one `SCAN` of 1,558 requests at a node that sat out met a closed connection, within 0.1 ms. That node had been killed in the fault before.
B excuses a connection from before the fault, but its `scan` does not record how long one has been idle. So this is probably the checker's mistake, but the record cannot prove it.

*Added later.* The checker had that mistake. It counted every `SCAN` on a connection to a killed process, however old the connection. B3 was likely to meet one: each of its twenty scanning clients
asks a given node less than once in 20 s, and the `SCAN` came 23 s after the fault with the kill had ended. B3's record was not kept, so the age of that one connection stays unknown.
`scan` now records how long its connection has been idle, as other requests do, and only until its first step is answered. `TestASCANMayFindOnlyAnOldConnectionClosed` fails without that.
It also shows that the check still fails if a connection from within the fault is closed, or an old one that has just answered.

A second reader agreed that the checker was wrong, but found its correction too wide. It now excuses only a connection that has been unused since an earlier fault stopped its node, as that reader proposed.

B3 was then run once more, with the same seed, six cores and a load of about 65. It passed that check in 1,236 of 1,236 requests, and every check of safety. Eleven `SCAN`s met a closed connection, all after 13 to 193 s of idleness, at nodes whose region had had a fault.
But the run **failed** in its ninth fault, `wake-cut-off` of cpt-18: 90 s after it, dxb-4 was sitting out, so the cluster did not count as recovered. Whether the shared machine kept freezing dxb-4 was not traced.

## The runs

Seeds are given without their first digits, 7100. The load is the machine's, at the start and the end.

| run | seed, and what it did | reads; writes answered | load | verdict |
|---|---|---|---|---|
| B1 | 01: `five`, `flushes`, every short fault | 1,130,543; 263,959 | up to 131 | passed: 64 resumes, 614 ms at worst |
| B2 | 06: `three`; an outage, a cut and a pause of 150 s each; `roll-bound`; leaders in turn | 508,244; 63,752 | 131, 144 | passed: 36 resumes, 775 ms |
| B3 | 15: **twenty nodes** on six cores, 14 faults, four of them `desert` | 1,801,115; 182,905 | 92, 107 | **failed** on that `SCAN` alone. 54 resumes, 831 ms. A node that sat out was back in 407 ms |
| V1 | 09: `kestrel`, 40 faults | 89,634; 30,997 | up to 119 | passed: 9 pauses, 740 ms |
| V2 | 10: `wide`, 34 faults, and long ones of 130 s | 114,873; 40,585 | 119, 90 | passed: 9 pauses, 758 ms |
| C1 | 02: C unchanged, five voters, whose files keep removed voters | 69,292; 16,884 | 8, 75 | **failed**: P54. No log could be read, so its answers have no verdict |
| C2 | 03: five voters, 17 faults of real chronyds, 14 losses of power, 15 frozen disks, four more stock clients | 121,844; 26,539 | 75, 116 | passed |
| C3 | 04: five voters, **8 second processes under a voter's name**, 17 bad disks, no bound, `FLUSHALL` | 114,136; 31,742 | 116, 125 | passed |
| C4 | 05: as C8 | 143,856; 40,028 | 125, 110 | **failed** by the harness's fault: it killed a voter whose removal was rightly refused for want of `--allow-region-majority`. Its answers have no verdict |
| C5 | 08: five voters, 15 recoveries, 3 replacements, 76 losses of power, three more stock clients | 103,560; 27,632 | 114, 128 | passed |
| C6 | 11: three voters, 4 second processes, a pause and a cut of 150 s | 84,427; 23,472 | 128, 90 | passed |
| C7 | 12: node-redis writes | 86,834; 18,242 | 90, 98 | **failed**: P35 |
| C8 | 13: three voters, **all lose power together** 12 times, 3 replacements, 128 MiB | 140,364; 34,022 | 115, 134 | passed |
| C9 | 16: as C7, with `maxCommandRediscovers: 0` | 101,399; 21,866 | 123, 156 | passed |
| T1 | 07: 15 takeovers, 14 with a next leader that is slow, paused, dead or cut off | 158,271; 31,343 | 110, 114 | passed: 969 ms. With [a slow one](../bugs/slow-backup-takes-over.md), 639 |
| T2 | 14: 11 more, on other distances | 121,381; 22,323 | 98, 92 | **failed** in 2 of 6 with a paused one. With a slow one, 681 ms |
| J1 | C3's record, spoiled in ten ways | | | passed: the judge noticed each |
| S1 | the ten earlier cases | | 60, 124 | passed |
| S2 | formats, data set aside, false names at the peer port, `init` beside a cluster, full disks, interrupted restores, strangers | | 124, 113 | five passed. `init` **failed**. Data set aside **failed** by the script's fault: it spoiled a file that costs no data |
| S3 | data set aside, with `IDENTITY` spoiled | | 114 | passed |
| K1, K2 | that `init` again; and with two voters left running | | 117 | K1 **failed**, and K2 passed |
| S4 | that `init` at aa6ffee | | 74 | passed |
| N1 | node-redis: one node killed, or all, with and without the setting; and no kill | | 137 | **failed** twice without the setting. The other three passed |
| D1 | the scripts that first showed earlier bugs | | | did not start |
| D2 | 34 of those scripts | | 100 to 135 | 31 passed, one **failed** as above, and two did not start |
| D3 | those two; and the old disk with its old file | | 115 to 146 | the two passed, and the last **failed** |
| D4 | 19 more | | 87 to 134 | 18 passed, and one **failed**: P49 |
| D5 | six that time writes on emulated links | | 107 to 158 | two passed, and one **failed**: P49. Three were void for want of processors |
| A1 | `TestAbuse -abuse 5s`, stopped after 42 rows | | 107, 70 | **failed** in 8. One is `token-flood`, whose offender never reached its limit. `mass-expiry` was void |
| A2 | 36 rows, 20 of them new | | up to 160 | **failed** in 6. One is `every-connection`, for the same reason |
| A3, A4 | the nine rows that had failed, but for `token-flood` and `every-subscriber`, on six cores | | 62 to 74 | passed |

From C2 on, C is stricter than before. It demands that all writes become visible in the log's order, and that a running node answers a write in 4 s. It gives any minority of voters old or spoiled disks, and keeps `voter` true in the files.
For a loss of power, each node has an ext4 of its own, which is shut down without a flush once the process is dead. The device under it loses nothing.

## The promises

"Held" means only that these runs showed no breach.

| promise | verdict | runs |
|---|---|---|
| P1 | held, but see P3 | B, V, C |
| P2 | held, also through loss of power | C2, C5, C8 |
| P3 | **broke** by a recovery on an old disk. Otherwise held | D2; B1, C2, C3, D3 |
| P4 | **broke** twice, as above. Otherwise held | S2, D3; B1, B3, C2, C3, C6 |
| P5, P6, P7 | held | B1, V1, S1, S3, C2, C3 |
| P8 to P11 | held, P11 as the brief has it. The second cluster of S2 is another log | B, V, C |
| P12, P14 | **broke** in the cases of P4. Otherwise held | B, V, C |
| P13, P15 to P18, P20 to P22 | held | B, V, C |
| P19 | held. Nodes had a bound in 756 of 1,132 samples. All but one had the same true clock, so a bound that was too small could hardly show | C2 |
| P23, P24, P26 to P29 | held, P23 for about 25 commands | B, C, S1 |
| P25 | held, with 159 replies of `OOM` | B, C, S2 |
| P30 to P32, P40 | held, through faults of over 2 minutes | B2, V2, C6 |
| P33, P34 | held | C |
| P35 | **broke** for node-redis's writes. Held for its reads, and for go-redis, rueidis, ioredis and redis-py | C7; C2, C5 |
| P36 to P39, P41 to P48 | held | B, C, S1 |
| P49 | **broke** with a second fault. Held for the leader alone | T2, D4, D5; B, V, C |
| P50 to P53, P55, P57 | held. The slowest answer to a write took 3.7 s | B, C |
| P54 | **broke** twice, as above. Otherwise held | C1, D2; B, C |
| P56 | its times held with twenty nodes. One request is **in doubt** | B1, B3 |
| P58 | **broke** for `init` beside a waiting cluster. Held for interruptions and races | S2; S1, S2 |
| P59 to P67 | held, P60 with good disks | B1, C5, C8, S1, S3 |
| P68 | held, for the first release's data and a format one higher | S2 |
| P69 to P75 | held, P70 now for the name too | S1, S2 |
| P76 | **broke** for users against each other. Strangers took nothing in S2, with 52,000 connections | A1, A2; S2 |
| P77 | held | C |

**Not checked:** Lettuce and StackExchange.Redis. Stock clients over TLS. A disk that ignores flushes. Faults of over 150 s. Two releases in one cluster. A second process under a name during `perch recover`.
A removed node's key. Five rows of `TestAbuse`, and the three void scripts of D5. The README's other known issues, which break their promises whatever is said here. Commits after fd36bc2, but for S4.
