# The sixth check from outside

This checks the fixes that came after 5f1066c against [the list of promises](../promises.md), whose letters B, V, C and S it uses. Its author wrote none of Perch.
Every node was its own process, and each run had its own network namespace and the newest commit of the moment. From f28bc73 to 17dec9d only tests and documents changed.
Runs that started before W1 shared a busy machine, mostly two on four cores. Time limits counted as failures in C and W, in V, and in B with `-real-time`.

No run showed a fork, a stale read or a write that applied twice. Writes were lost only by `perch recover` on an old disk, where the guarantees say so.

## What broke

| promise | what was seen | state |
|---|---|---|
| P49 | In T1 the next leader turned slow just before the leader paused, and still took over. Writes resumed after up to 2,151 ms. | [Newly found, reduced, and since partly fixed](../bugs/slow-backup-takes-over.md). |
| P49 | In N4, on narrow links, a reader had no write answered in a pause of 2.5 s. It had lost its lease for lagging before the pause. | We take it for [the open bug on full links](../bugs/one-pause-stops-writes-for-minutes.md), but did not reduce it. |
| P54 | In N1 the cluster changed leaders without end, and its nodes were never all ready. | The links carried 100 kB a second, and the load needs up to 134 (N3). It did the same with no fault (N2). Its answers were right. |
| P76 | In A1 the row `every-subscriber` failed up to 9% of some of the victim's requests. | This is [an open bug](../bugs/handover-fails-plain-clients.md). |
| P1 | In S2 and S3, a recovery on an old disk was interrupted, and six acknowledged writes were lost in 11 trials of 13. Each time they were in `DISPLACED`. | Its first slot had been chosen, as far as the logs that we read show. [No system can avoid that](../bugs/failed-recovery-on-an-old-disk.md#what-no-system-can-avoid). Stopped before that, in S4, it lost none. |

## The runs

C has `-voters 3 -readers 1` unless the row says otherwise. Seeds are given without their first digits, 6100.

| run | commit | seed, and what it did | reads; writes answered | verdict |
|---|---|---|---|---|
| C1 | d6888f0 | 01: 15 recoveries, 3 replacements, stale files, 69 losses of power | 168,521; 34,794 | passed |
| C2 | 10833c4 | 02: 8 replacements, stale files, removed nodes that return, 21 old or empty disks | 226,864; 48,946 | passed: 23 audits, 11 files corrected |
| C3 | e674eec | 04: five voters, full disks, `FLUSHALL`, cuts, replacements | 132,863; 18,920 | passed |
| C4 | 6ecbbde | 06: five voters, a bound of 1 ms, a clock that jumps, 128 MiB, bad disks | 100,091; 22,215 | passed: 17 audits |
| C5 | 17dec9d | 19: as C2, with cuts too | 128,753; 28,928 | passed: 5 replacements, 10 audits |
| D1 | 6dff872 | 07: a real chronyd for each node, killed, paused, without a source or with a poor one 22 times, beside other faults | 89,864; 23,373 | passed |
| U1 | 9601afe | 08: a rolling upgrade from 5f1066c, under faults | 76,084; 21,017 | passed |
| U2 | 9601afe | 09: five voters, either release at each start, 11 recoveries, 3 replacements | 85,332; 15,507 | passed |
| U3 | 17dec9d | 23: either release at each start, with bad disks and replacements | 52,296; 10,401 | passed |
| G1 | d6888f0 | 03: `-pipes 10` | 1,849,332 writes sent | passed |
| L1 | 6ecbbde | 05: the same, with 1% of packets lost | 1,208,610 writes sent | passed |
| L2 | 17dec9d | 20: `-pipes 8`, with 1% lost | 1,533,998 writes sent | passed |
| N1 | 71f6130 | 10: faults on links of 100 kB a second | 9,865; 3,639 | **failed**, as above |
| N2, N3 | 581b266 | 10: no fault, at 100 and at 10,000 kB a second | 23,228; 4,544 | N2 **failed**, and N3 passed |
| N4 | 581b266 | 13: faults at 250 kB a second | 61,953; 13,899 | **failed**: 1 resume of 15. Every other check passed |
| T1 | a5cb3f8 | 15: five voters, 19 pauses of the leader: after a cut, or beside a voter that is paused, cut off, mute or slow | 93,513; 18,746 | **failed**: 1 pause. Every other check passed |
| M1 | 415476d | 16: 13 pauses, 12 of them just after a cut, with 0.1% lost on loopback | 83,596; 18,139 | passed; 631 ms at worst |
| Q1 | 415476d | 18: five nodes, **ten minutes with no fault** | 676,743; 117,641 | passed: no takeover, and no lapsed lease |
| B1 | 88f0be8 | 11: `five`, `flushes`, 16 faults of members, disks and clocks, and `long-pipelines` | 449,293; 92,664 | passed |
| B3 | f28bc73 | 14: `three`, `flushes`, `-real-time`, 12 faults | 191,371; 34,965 | passed: 44 resumes, 819 ms |
| B4 | 17dec9d | 21: `five`, `-real-time`, 7 faults | 157,601; 22,211 | passed: 45 resumes, 548 ms |
| V1 | 17dec9d | 17: 90 s, 10 faults | 36,130; 11,918 | passed, but with no verdict on promise 5 |
| V2 | 17dec9d | 22: `leaders-in-turn` | 17,652; 6,064 | passed: 16 pauses, 708 ms |
| W1 | 581b266 | `lab/wan`: three voters, 0.1% lost, 2,000 writes a second | | passed: 8 pauses, 685 ms |
| W2 | f28bc73 | the same: five voters, 15 Mbit/s, no loss, 4,000 writes a second | | passed: 6 pauses, 758 ms |
| W3 | f28bc73 | `TestWhilePacketsAreLost` | | passed: 8 pauses, 912 ms |
| A1 | 6dff872 | `TestAbuse -abuse 5s` | | **failed** in 2 rows of 67: the one above, and `token-flood`, whose offender never reached its limit |
| A2 | 17dec9d | `token-flood` for 20 s, as the test suggests | | passed |
| F1 | d435cbd | P68, from all four releases | | **failed** by the script's fault: it wanted 5f1066c to refuse a format that the two share |
| F2 | 581b266 | the same, without that demand | | passed |
| S1 | d435cbd | all 14 earlier cases | | passed |
| S2 | 10833c4 | pipelines of 50,000 writes under pauses and cuts; `FLUSHALL` on full disks; 12 interrupted recoveries | | passed: no write behind a refusal, and the stream was kept. It allowed a loss that left a file |
| S3 | 88f0be8 | the old disk is killed as its recovery begins to lead, and no loss is allowed | | **failed** in its first trial: the proposal was already on its way, and was chosen |
| S4 | 6ecbbde | the same, but what it has sent is held back too | | passed: all six writes were rescued, once each, in 8 trials |

With no fault, a pipeline of 50,000 writes over 60 ms gets `TRYAGAIN` from about its 20,000th on. 5f1066c does the same.
In W1 and W3 there were more ballots than pauses, as [the open bug on lost packets](../bugs/packet-loss-breaks-promise-5.md) says.

## The promises

| | |
|---|---|
| broke | P49, P54 and P76, and P1 by a recovery on an old disk |
| held, and had not been checked | P19 |
| held | the others that B, V, C and S judge |
| not checked | P35 for clients other than go-redis and the Go client. P56. Faults of over 2 minutes (P30, P31, P40). Twenty nodes. Second processes under one name. A disk that ignores flushes. |

"Held" means only that these runs showed no breach. They did not aim at the README's known issues, which break their promises whatever is said here. P76 rests on the project's own test.

## Changes to the checkers

| commit | is it as strict? |
|---|---|
| 0275d39 | Yes. It adds a hook that only tests set. The planted bugs and the verdicts that are demanded are the same. |
| e0c0033 | It is stricter. With the second read taken out, its new test fails. |
| a1e4063 | It excuses one case more: a null `EXEC` whose witness lost its reply and is not in the log. No client can tell that from a refusal. With the look at the log taken out, `TestEveryCheckCanFail` fails. |

C has new flags for the runs above: `-chronyd`, `-old`, `-mixed`, `-narrow`, `-sick` and `-calm`. It now also fails if an audit reports a difference. None of its checks was eased.

## New seeds, afterwards

The simulator's searches were run on new seeds while the last mends arrived. The fixes that they led to have not been checked from outside.

| commit | first seed | passed | failed |
|---|---|---|---|
| d435cbd | 27030001 | 3,000 each of `TestSeeds`, `TestMinoritySeeds` and `TestProgressWhileFaultsLast`; 2,000 each of `TestRecoverySeeds` and `TestLossyRecoverySeeds`; 1,000 `TestSeedsAfterALossyRecovery` | one of 2,000 `TestEpisodes`: [a fork](../bugs/late-consent-forks-an-era.md) |
| a5cb3f8 | 27040001 | 5,000 each of `TestRecoverySeeds` and `TestLossyRecoverySeeds`; 3,000 each of `TestSeedsAfterALossyRecovery` and `TestSeedsThatRecoverAChangeOfVoters`; 2,000 `TestSeedsThatSalvageAfterALossyRecovery` | one of 5,000 `TestEpisodes`: [a wrong test](../bugs/weakened-tests.md). One of 3,000 `TestSeedsThatRecoverFromAnyMajorityAfterChanges`: [a stranded recovery](../bugs/removed-voter-strands-a-recovery.md) |
| with the first fix of that fork | 27050001 | 10,000 `TestMinoritySeeds`; 3,000 each of `TestEpisodes`, `TestRecoverySeeds`, `TestLossyRecoverySeeds` and the two searches of recoveries after changes; 2,000 each of `TestTwinSeeds` and the two after a lossy recovery | two of 2,000 `TestOperatorSeeds`: [a second cluster](../bugs/restore-beside-a-cluster-without-leases.md), and a wrong test |
