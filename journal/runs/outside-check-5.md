# The fifth check from outside

This checks the fixes that came after 9c4e987 against [the list of promises](../promises.md), whose letters B, V, C and S it uses. Its author wrote none of those fixes.
Every node was its own process. Each run had a network namespace to itself, and was built from the newest commit of the moment, so most runs are of a commit before the last. Those from B7 on have the same code as 33f60eb.
B, V, K and W had four cores to themselves, but for work of the lowest priority. The others shared four cores, mostly in pairs. Time limits counted as failures in all of them.

No run showed a lost write, a fork or a stale read. One showed writes that applied twice.

## What broke

| promise | what was seen | state |
|---|---|---|
| that a handover applies no write twice (docs/clients.md) | In L2, go-redis with its default settings applied a pipeline of 30 twice, just after the cluster's start. P35 held, since its settings turn resending off. | [Reduced and fixed](../bugs/first-sentinel-client-is-not-handed-over.md). This page's author wrote that fix, so it has not been checked from outside. |
| P54 | In C8, two voters did not come back after one had restarted. Its file listed a removed voter, and also one that was being added. | This is [the open bug](../bugs/stale-file-holds-up-a-restart.md). An ordinary replacement meets it if the old name stays in the files. Correcting them, as the nodes ask, ended it in every later run. |
| the owner's rule, in time only | In C12, a clean restart of one voter beside a dead one stopped the cluster until the dead one was back. | This is [an open bug](../bugs/restart-with-a-voter-down-stops-all.md) again. Its fix was taken out in 9df2dfc, because it could fork the log. C2 and C5 had passed with that fix, so they missed the fork. |
| P49, P50 | In B2, one node of 56 "resumed" after 1,001 ms. | The record shows that node answering writes 624 ms after the pause. But those sent after the pause had tokens, which the judge does not count, and it was sent no other for 603 ms. The verdict stands. B6 has three times the load. |
| P55 | In B5, with twenty nodes on four cores, one node's median read took 21 ms, against a limit of 20. | Not traced. The median of all nodes was 12 ms, against 1 ms with five nodes, so it may be starvation. |

One thing was seen that broke nothing. With packets lost, a go-redis client once went back to the old master for 24 ms, though no sentinel had. We think that a sentinel's answer came late, which has since been [shown to apply writes twice](../bugs/late-news-repeats-go-redis-writes.md).
A client that resends could apply a write twice that way too.

## The runs

| run | commit | command | reads; writes answered | verdict |
|---|---|---|---|---|
| B1 | b448d59 | `-geography three -mix flushes -rate 60 -seed 510010 -real-time`, 16 faults | 255,355; 60,956 | passed; 755 ms at worst to resume |
| B2 | a581a4a | `-geography seven -rate 20 -seed 510011 -real-time`, 12 faults | 299,749; 44,643 | **failed**: 1,001 ms, as above. Every other check passed |
| B3 | 3842ae2 | `-geography twenty -mix chases -rate 25 -seed 106 -real-time`, 11 pauses of the leader | 202,137; 27,452 | passed: 209 resumes, 776 ms at worst. The 1.04 s of [the first check](outside-check.md) did not come again |
| B4 | e535327 | `-geography five -rate 60 -seed 510015 -real-time`, 18 faults | 612,020; 86,443 | passed; 663 ms |
| B5 | 763d4b8 | `-geography twenty -mix chases -rate 10 -seed 510017 -real-time -faults desert,kill-region,desert,recover` | 470,470; 49,661 | **failed**: P55, as above. Nodes that sat out were back within 450 ms, 2 of 2 |
| V1 | e4a381f | `--seed 510014 --duration 2m --load 300 --rate 400` | 44,040; 15,038 | passed: 23 faults, 719 ms |
| C1 | 5c763d5 | `-seed 510001 -voters 3 -readers 1 -rounds 6 -memory 128MiB -ballast 40 -rate 100 -lanes process,network,recover,member` | 139,648; 28,814 | passed: 14 recoveries |
| C2 | b448d59 | `-seed 510002 -voters 3 -readers 1 -rounds 7 -rate 40 -power 3G -lanes seal,roster` | 122,697; 35,020 | passed: 14 clean stops beside a dead voter, 32 losses of power |
| C3 | b448d59 | `-seed 510003 -voters 5 -readers 1 -rounds 6 -rate 30 -power 900M -stale -lanes process,network,full,member` | 205,552; 28,088 | passed: 3,875 writes got `OOM` and had no effect, and 3 nodes ran out and exited with status 1 |
| C4 | a581a4a | `-seed 510005 -voters 3 -readers 1 -rounds 7 -rate 40 -lanes twin,process,network,roster` | 49,082; 14,364 | **failed**: a displaced process exited, as it should, and the harness did not start it again |
| C5 | a581a4a | `-seed 510006 -voters 5 -readers 0 -rounds 6 -rate 30 -power 3G -lanes seal,network` | 130,372; 24,454 | passed: 12 such clean stops, and 3 sealed copies put back after a recovery |
| C6 | a6923e8 | `-seed 510009 -voters 3 -readers 1 -rounds 8 -rate 40 -stale -power 3G -lanes process,recover,member` | 216,629; 44,027 | passed: 19 recoveries, 78 losses of power |
| C8 | a581a4a | `-seed 510013 -voters 3 -readers 1 -rounds 8 -rate 40 -stale -lanes churn,removed,down,network` | 4,091; 866 | **failed** (P54), with no log to judge |
| C9 | 341adc3 | as C4, with such processes started again | 68,647; 19,173 | passed: 12 second processes |
| C10 | e4a381f | as C8, with files corrected when a node asks | 82,239; 17,547 | passed: 8 replacements, 17 returns of removed nodes, 6 files corrected |
| C11 | 142aa9e | `-seed 510016 -voters 3 -readers 1 -rounds 9 -rate 30 -stale -lanes churn,removed,disk,process` | 146,057; 32,344 | passed: 9 replacements, 15 old and 9 empty disks |
| L1 | e4a381f | C with 1% of packets lost: `-seed 510007 -voters 3 -readers 1 -rounds 6 -rate 40 -power 3G -flush -bound none` | 47,252; 15,250 | passed; 771 ms |
| G1 | e15f1f5 | C with `-seed 510004 -voters 3 -readers 1 -pipes 12` | 2,210,900 writes sent | passed |
| L2 | e535327 | the same with 1% of packets lost, `-seed 510008 -pipes 10` | 2,012,452 writes sent | **failed**: 30 applied twice, before the first SIGTERM |
| R | | L2's first two seconds, again and again | | **2 of 28 failed** without the fix, and 0 of 32 with it. That is too few to confirm it |
| S1 | b448d59 | four new cases (below) | | passed |
| F1 | e535327 | P68, as in the last check: from 9c4e987 after a stop and a crash, and from 580e070 and b12bfda after a crash | 2,000 keys, four times | passed |
| K1 | c7274d2 | `go test ./internal/lab/compat -run Stock -hard-faults`, with all five clients | | passed: none stale, none twice. Its tests ran at once and starved the nodes, so some failed reads were excused |
| W1 | a581a4a | `go test ./internal/lab/wan -idle` | | passed: 12 pauses, 682 ms at worst |
| W2 | e535327 | the same with `-run TestLeaderPauses -pauses 6 -geography wide -loss 0.001 -writes 500` | | passed: 753 ms |
| B6 | e104332 | `-geography seven -rate 60 -seed 510018 -real-time -faults leaders-in-turn,grow,recover,leaders-in-turn,leaders-in-turn` | 188,220; 25,287 | passed: 168 resumes, 710 ms at worst |
| B7 | 2fcba31 | `-geography three -mix flushes -rate 60 -seed 510021 -real-time`, 12 faults | 198,349; 38,075 | passed; 859 ms |
| C7 | 2fcba31 | `-seed 510012 -voters 7 -readers 0 -rounds 5 -rate 20 -stale -bound 1ms` | 59,786; 14,938 | passed: 9 old and 9 empty disks |
| C12 | 2fcba31 | `-seed 510019 -voters 3 -readers 1 -rounds 5 -rate 40 -power 3G -lanes seal,roster` | 59,015; 15,083 | passed, but the cluster waited for the dead voter after all 5 clean stops, as above |
| C13 | 33f60eb | `-seed 510020 -voters 3 -readers 1 -rounds 6 -rate 40 -stale -power 3G -memory 128MiB -lanes process,network,recover,member` | 111,794; 23,497 | passed: 12 recoveries, 46 losses of power |
| V2 | 33f60eb | `--seed 510022 --duration 90s --load 300 --rate 400` | 33,467; 11,489 | passed: 22 faults, 726 ms |
| L3 | 33f60eb | as L2, with `-seed 510023 -pipes 7` | 977,892 writes sent | passed |
| S2 | 33f60eb | all ten earlier cases, and the operator's again | | passed |

The faults of B1 were `pause-leader,grow,old-disk-all,terminate,ghost,kill-all,replace,leaders-in-turn,rot,recover,long-pipelines,storm,import,drip-leader,overload,pause-leader`.
B2's were `pause-leader,kill-region,empty-disks,grow,old-disk-all,terminate,cut-minority,recover,spoil-disks,ghost,leaders-in-turn,storm`.
B4's were `pause-leader,grow,replace,kill-all,terminate,fail-disks,spoil-disk-all,break-snapshot,recover,wake-cut-off,pins,outvote-clocks,roll-bound,links,backup,leaders-in-turn,noise,desert`.
B7's were `pause-leader,grow,old-disk-all,terminate,ghost,kill-all,replace,leaders-in-turn,recover,storm,backup,pins`.

The new cases of S:
- **An operator** followed docs/operations.md, with TLS and users, under writes. The leader's region was lost for good and replaced. Then the majority crashed three times, for steps 1, 2 and 3 of "Lose the majority". All 7,763 acknowledged writes were there at the end.
- **Data that was set aside.** A recovery on an old disk lost 900 writes, as the guide warns. The third voter set them aside, and kept the folder unchanged through restarts and a second damage. `backup folder` and `restore` gave all of them back.
- **A restore** was killed or raced in 12 ways, while up to three nodes crashed. After a repeat, each cluster had the backup's data.
- **Tokens on disk.** 250,000 tokens were made at 2 GiB. The nodes came back with 128 MiB after a stop, a crash and an empty disk. All 83,334 repeats got their first replies.

## The promises

| | |
|---|---|
| broke | P54, and by the judge P49, P50 and P55, as above |
| held, and had not been checked in whole | P2 (loss of power), P25 (`OOM`), P35 (all five clients), P56, P58 and P61 |
| held | the others, but for those below |
| not checked | P19 and P76. Narrow links. A disk that ignores or reorders flushes. |

"Held" means only that these runs showed no breach. Apart from C8 and C12 they did not try the open bugs in the README's known issues, which break their promises whatever is said here.

## Changes to the checkers

`blackbox` and `perch verify` were not changed. C has these additions.

| | |
|---|---|
| `-power` | Each node has its own ext4 file system. At every kill, and after a clean stop in the lane `seal`, that is shut down without a flush, so whatever was not synced is lost. |
| `-stale` | The last removed voter stays in the nodes' files, and half of all restarts keep the file as it was. |
| `-pipes` | It only stops nodes cleanly, under pipelines of go-redis with its default settings, plain and in Sentinel mode. No write may count twice or be lost. |
| `seal` | A minority is dead, and other voters stop cleanly in turn. Each comes back on its disk, on an older copy, or twice. Or it is recovered without its voucher, and its sealed copy then meets that voucher. |
| `twin` | A second process runs under a name, from a copy or an empty disk. Each peer dials now one and now the other. |
| `full` | Most voters are left less than their headroom, or one node nothing. |
| `churn`, `down`, `removed` | A voter is replaced in every round, while another stays down, and removed nodes return on their last or an older disk. From C11 on, a name that is added again may get a disk from its earlier life. |

Any line with the word "forked" in a node's log now fails a run. There was none.

**Adapted to behaviour that is deliberate and documented.**
- C accepts `OOM` for a write, but only in a run that filled disks, and demands that it had no effect.
- After C4, a node that has had a second process may exit with "only one may run under each name". C then starts it again.
- After C8, a file that is corrected at a node's request also loses the removed voter.

## The demonstrations and new seeds, afterwards

At bddf8a6, the 46 demonstrations of bugs in 580e070 that do not measure time ran once each, on a busy machine. 42 were quiet. These four were not:

| | |
|---|---|
| `restart-with-a-voter-down-stops-all` | It is still open. |
| `no-node-notices-a-fork` | Its test on real nodes passes. Its test of determinism has its own copy of the rule for which commands wait for each other, and [that rule has changed](../bugs/collision-stalls-writes.md). Given `Footprint.IDs` and `LateTies`, it passes all 100 seeds. |
| `late-promises-undo-a-write`, `removed-tests` | As in [the last check](outside-check-4.md). |

From seed 27020001 on, these passed: 5,000 `TestSeeds`, 4,000 `TestMinoritySeeds`, 3,000 `TestRecoverySeeds`, 2,000 each of `TestEpisodes`, `TestLossyRecoverySeeds`, `TestOperatorSeeds`,
`TestSeedsThatRecoverFromAnyMajorityAfterChanges` and `TestSeedsThatRecoverAChangeOfVoters`, and 1,000 each of `TestSeedsAfterALossyRecovery`, `TestTwinSeeds` and `TestSeedsThatSalvageAfterALossyRecovery`.
Of 2,000 `TestProgressWhileFaultsLast`, [two failed](../bugs/two-sick-voters-still-stall-writes.md).
