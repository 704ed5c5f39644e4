# Frozen nodes, on 15 virtual machines

A first look at [fencing](fencing.md) and [the second feed](second-feed.md) on separate machines, at e0b1605. Three nodes a region, each with 8 cores, and a generator on a further machine in each region.
`kestrel`, TLS, packets of 1,500 bytes, 0.1% loss between regions, chronyd, 40 million keys and 25,000 writes a second. The hosts were busy: `PING` took 4 to 18 ms at p99. No answer was wrong.

    perch bench --config F --keys 40000000 --skip-load --reads 200000 --writes 25000 --resilient --regions R

| frozen for 3 s | trials | worst write stall, ms | aim | failed requests | slowest read, ms |
|---|---|---|---|---|---|
| nobody | | 440 | | 0 | 80 |
| a reader in `sae` | 5 | 362 | 430 | 0 | 70 |
| the voter in `sae` | 5 | **436** | 430 | 0 | **536** in `apn`; 139 in `sae` |
| that reader once and that voter twice, at 2 million reads a second | 3 | **451** | 430 | 0 | 153 |
| the leader, while two loads overlapped by mistake | 1 | **604** | 600 | 0 in other regions | 293 |

Nodes that were not frozen lost their lease up to twice in a run, and three times in one region with no fault at all.

A step from 25,000 to 100,000 writes a second under `ONCE` **failed**: 82,000 were taken, with a takeover, 88 lapses and stalls of 2 to 3.4 s. The leader then sends over 500 Mbit/s, which is more than these machines
carry in packets of that size, and one machine was lost at about that time. For the same reason, 200 million keys would have taken half an hour to load. Both need repeating with larger packets.

## Open faults of speed
None gave a wrong answer.
- In a region of two nodes, a healthy voter that had frozen twice held no lease for 42 and 54 s ([the check from outside](outside-check-3.md)).
- `TestOperatorSeeds` fails seed 1090356, one of 5,000 new ones: a reader stays on probation for over 30 s. Not traced.
- `TestSeedsThatRecoverFromAnyMajorityAfterChanges` fails seed 1080142, one of 5,000. The simulated operator's file lacks a voter that was added. `perch recover` names that voter, and the operator does not act on it.
- `TestARangeThatIsHardlyReadPaysNothing` fails seed 16 of 20, with a write p99 of 285 ms against 275.
- The bound of 100 ms on a lapse does not hold after freezes of over 200 ms, or with a neighbour down: see `TestHarderNoiseCostsLongerLapses`.
- `TestFenceSeeds` passed 100,498 of 100,500 new seeds at 702e171. In seed 1236678 a reader whose neighbour was removed never got its snapshot; not traced. In seed 1226686 the checker gave up on one key's history, so that run is unjudged.
