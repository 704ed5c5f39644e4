# Recoveries stranded good disks

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** After one ordinary recovery, one of its two voters was lost. The third had a good disk, but `perch recover` never finished with it. Seeds 374 and 709 of `TestRecoverySeeds`, and 166, 214 and 259
of `TestSeedsThatRecoverAChangeOfVoters`, also ended with good disks that waited for each other.

**The cause.** An era claimed its parent's log only through the slot that it had kept. A voter that had seen more chosen could never follow it, although the two logs were equal.

**The fix.** Nodes compare digests of their logs. [Comparing the logs](../stranded-voters.md) has the design, and the five ways into this state. It also has these smaller dead ends, each with its scenario:

- A voter refused its consent, because it had missed its own promotion or another voter's replacement.
- A laggard refused the only snapshot, after a power cut had taken the source's checkpoint back two eras.
- A majority waited for a higher era whose log differed.
- The command never asked a voter that the recovery found promoted.
- A good disk with the proposals of a failed recovery was set aside.

Two more were mended later:

- A voter that was heard but heard nothing made a restart from disks seem possible, so no recovery began. It no longer counts (`TestR14RecoveryGoesOnBesideADeafVoter`). If it has seen more chosen than the others, they still wait,
  since it may have the last copy of a write. The command then names it, and the operator mends its network or stops it.
- The command did not say why a voter was missing. It now does, for example that the cluster file lacks it (`TestR14RecoverNamesAVoterThatTheFileLacks`).

**The tests.** `TestR14VoterThatWasAheadStandsIn` is the first case, and the rest of `internal/lab/sim/stranded_test.go` has the others. `pastFailures` in `seeds_test.go` keeps the seeds.
The backups of such disks have [their own entry](backup-folder-across-eras.md).

**Changes to tests.**

- `TestR14RecoveryThatChangesTheVotersMayStrandThem` passed only while the bug was there. `TestR14RecoveryThatChangesTheVotersStrandsNobody` plays the same faults, and demands that the voters serve.
- `TestSeedsThatRecoverAChangeOfVoters` had been removed with an earlier fix, and is back.
- `TestRecoverySeeds` no longer demands that some seed sets a good disk aside, since that is now rare. `TestR14ProposerOfAFailedRecoveryIsSetAsideWithProof` reaches that case for certain.
- `TestLossyRecoverySeeds` did not look at what the clients saw. It now checks their record, and excuses only answers that the old disk can have undone (`internal/lab/sim/losses.go`). In 500 seeds it checked 163,990 answers and excused 16,311.
  Its first form overlooked an era that every disk had left before the rollback, and so blamed Perch for seed 103918 of `TestEpisodes/old_disk`. `TestOnlyWhatAnOldDiskLostIsExcused` has that case, and forged answers.
- The simulated operator ran the command again unless all voters served, which gave a straggler 15 s more and perhaps help. It now stops waiting, and does nothing, as soon as a majority serves.
- In seed 1080142 of `TestSeedsThatRecoverFromAnyMajorityAfterChanges`, the operator's file lacked a voter that had been added. That test now gives the command a file with every node.
- The judge of a setting aside goes by the leader's chosen voters, and no longer by those of the newest checkpoint.

Seed 1090356 of `TestOperatorSeeds` and seed 11778 of `TestRecoverySeeds` failed only in work that did not land, each with a reader that stayed on probation. They pass here and are kept. We did not trace the first.

**The cost.** See [the design](../stranded-voters.md#the-design).

**Second reading.** We followed the guide on real processes, under load. We lost a region and replaced its voter, recovered twice with different pairs, and restored from the folders. All 25,827 acknowledged writes came back.
The guide did not say that running voters need the new file when the others come back at new addresses, and now does.

The changed tests are right, and none is less strict. The check of lossy runs still excuses every answer between the copy and the rollback, even one that a good disk of the recovery held.

Seed 1090356 has nothing to do with recovery. It had [a reader in the wrong region](reader-in-the-wrong-region.md).

**The guide again, at 5f1066c.** We followed it on real processes, with TLS, a user and two readers, once with three voters and once with five, under writes from eight clients. We lost a region, got it back, lost it again and replaced its voter.
We then restarted the majority, recovered from a bare one, and recovered from the voters that had missed that. Six more recoveries each followed one that we had interrupted, on another random majority. Last, we restored a backup
from a bare majority's folders. After each step every running node had every acknowledged `INCR` exactly once, of 22,724 and 19,982 in all, and no node set its data aside. We killed processes, and cut no power.
