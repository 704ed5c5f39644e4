# A voter that alone has seen its removal chosen could strand a recovery

Status: fixed.

Found by the developers, with the simulator's random seeds.

## How it showed

In seed 27040421 of `TestSeedsThatRecoverFromAnyMajorityAfterChanges`, every disk was good, and `perch recover` waited until it was interrupted.

1. Four voters stopped with the removal of one, `use-1`, in their logs.
2. A recovery chose that removal. Only `use-1` saw it chosen, because its links to the others were cut.
3. The other three began another attempt, which kept only the slots from before the removal. Its owner crashed, and stayed down.

The two that were left were a majority of the three true voters, and `use-1` ran beside them. They said that a forced recovery had separated them from it, and it said that it was not a member.
Nothing was lost or set aside. The seed and the scenario show it at 5f1066c too.

## What caused it

Voters of different eras come together because the one with the longest chosen log can start a recovery that all may follow. Here that log was on a node which, by that same log, was no voter.
So it started no recovery and overtook none, and the command did not ask for its consent.

The other two still counted four voters, and needed a third. The removed node could not follow them, since their era kept less than it had seen chosen.
They could not follow it, since its ballot was lower, and no log passes between eras.

## The fix

A node that is no voter now starts an era that keeps its chosen log, and names no leader (`shareLog` in `internal/replica/stranded.go`). It does so only after this has held for 10 s of a majority of the voters that it knows:
each is in another era, consents, suspects its leader, has seen fewer changes of members, and could follow.

The voters follow that ballot, catch up from the node, and so learn who the voters are. They then go on by themselves.

That is no new kind of ballot. A voter leaves the same behind if it starts an attempt and restarts at once. Nobody promises to it, and it chooses nothing. Each voter judges by the old rules whether it may follow,
and the [argument for those](../../docs/protocol.md#forced-recovery) does not depend on who started the ballot. The node's own disk never counts toward a majority.

## What it cost

- The recovery takes 10 s longer than another, and the removed node must be running.
- The node has a say in which log goes on, although the command does not name it. That log is chosen, and contains those of the voters that follow. They would have taken the same from it if they had been in its era.
- The voters that go on are a bare majority. If one of them has an old disk, they can lose writes, as in any `perch recover`. Before, this recovery did not end at all.
- The owner of the failed attempt may return with a proposal from before the removal. It then sets its data aside and takes a snapshot, as after any recovery that changed the members.

## Which tests show it

`TestR14RecoveryGoesOnBesideAVoterThatAloneSawItsRemoval` in `internal/lab/sim` fails without the fix. `TestSeedThatStrandsARecoveryBesideARemovedVoter` plays the seed, whose draws have since moved.
At a5cb3f8, where it was found, the seed fails, and passes with this fix alone.
`TestR14RemovedVoterWaitsForConsentAndForTheVoters` holds the consent and the wait. `TestSeedsThatRecoverBesideARemovedVoter` restarts nodes and cuts them off around the new step.
`TestR14WaysOnBesideAVoterThatAloneSawItsRemoval` holds the two other ways on: a backup from the folders, and a recovery with the third voter.

## What else was tried

With a wait of about 2 s, the consents of a command that had been interrupted were enough to start the era. That was no fault, but the longer wait leaves voters that can go on alone more time to do so.

To test the step itself, we let any node that is no voter take it at once, whenever it had more chosen than a consenting majority. In 400 seeds of each of the eight other searches of recoveries, that gave no wrong answer and no fork.
Two seeds made no progress. In the one that we read, the node and the voters outbid each other without end. Hence the wait, which starts again whenever a voter changes its ballot.

We did not let the removed node overtake the attempt, as a voter would. A voter that has accepted anything from the attempt could not follow that ballot.
