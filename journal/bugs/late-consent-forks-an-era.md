# A second recovery on an old disk can give one era two logs

Status: fixed.

Found by the developers, with the simulator's random seeds.

## How it showed

Seed 27031758 of `TestEpisodes/old_disk` ended with a fork. The owner of a forced ballot was cut off, and the other two voters, which had joined, went on
in its era under an ordinary ballot. One of them crashed. The other came back on an old disk and met the owner, and the operator ran `perch recover`.
The old forced ballot then chose other values for slots that the ordinary ballot had chosen.

The scenario shows it at 5f1066c too.

A recovery on an old disk may lose earlier writes, but it must begin a new era. Here one era had two logs. The cluster later stalled, and
the tail of the voter that had crashed could have outranked writes that were acknowledged after the recovery.

## What caused it

A forced ballot counted the disk of any consenting incarnation for as long as it lasted. One that started after the ballot may have forgotten a
promise to a higher ballot of the same era.

## How it was fixed

The owner of a forced ballot notes the incarnations that it knows of as the ballot begins: its *elders*. Only their disks help to choose a slot.
No other node has that list, so the others count only joined voters, and learn the rest from the owner's reports, as in a restart from disks.
If a voter that is no elder consents, and no joined majority is heard, the leader starts a new attempt, and so a new era. A leader that has been
removed, or no longer consents, cannot do that, so the others then suspect it. They start an attempt, or a restart if they hear all disks. The first version of the fix stalled in
`TestR14RecoveryGoesOnAfterItsOwnerIsRemoved`, and the second in `TestR14RestartFollowsARecoveryWhoseOwnerIsRemoved`.

Take a voter that is in a quorum of the forced ballot, and in the joined majority that promised a higher ballot of the era. The incarnation that
promised ran after the era began, so it is the elder or a later one. The elder accepts nothing after its own promise. A later one counts only for the slots
after its `Join`. If the forced ballot ordered that `Join`, the owner counts the elder for no such slot. If a higher ballot did, the same
argument holds for the slot of the `Join`, and slots are chosen in order.

At first the argument took the elder to have ended by then. A second reading replaced one under its name while it still ran, and one era again had two logs
(`TestR14ReplacedElderThatStillRunsDoesNotCount`). The argument still assumes that the elder's predecessors had ended. A
[replaced process](replaced-voter-still-consents.md) now also withdraws its consent, so `TestR14ReplacedElderThatConsentsAnewBeginsANewEra` has the operator give it again.

Phase 1 is unchanged. It still hears a later incarnation, since a promise can only add to what the owner finds.

Counting the incarnations that promised in phase 1 would not do. A joined majority can go on in the era while the owner is still in phase 1,
and the scenario forks that way too.

## Which tests show it

All are in `internal/lab/sim`. `TestR14LateConsentBeginsANewEra` has three and five voters, and an old disk from before or during the first recovery. The owner is
cut off in phase 1, before anything is chosen, or after the joins. Without the fix, 42 of its 48 runs fork. The seed is in `pastFailures`.
`TestR14RecoveryGoesOnAfterItsVotersRestart` shows that one command still finishes a recovery whose voters restart. Each new guard has a mutant.

Two guards now stop the case of `TestR14OnlyTheNamedIncarnationsCount`, so its mutant removes both. `TestR14ElderWhoseConsentHasLapsedDoesNotCount`
catches the loss of the older guard alone.

## What it cost

A voter that starts in the middle of a recovery, and consents, costs another attempt, which begins at least a second after the last. So does a handover under a forced ballot, unless
a majority joins first. A voter that restarts every second or two can therefore hold up a recovery on slow disks until it is stopped. With five voters, 20 ms round trips and syncs of 600 ms,
one that restarted every second made a simulated recovery take 17 s instead of 8. With syncs of 1.2 s and a restart every 3 s, the command gave up, where it used to take 18 s.
Followers learn what disks have chosen only from the owner. No format or message has changed.
A node of 5f1066c still counts disks in the old way, so the fix holds only once every node has it.
