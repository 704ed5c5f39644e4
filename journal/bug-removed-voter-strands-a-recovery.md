# A voter that alone has seen its removal chosen can strand a recovery

Status: open.

## How it showed

In seed 27040421 of `TestSeedsThatRecoverFromAnyMajorityAfterChanges`, every disk was good, and `perch recover` waited until it was interrupted.

1. Four voters stopped with the removal of one, `use-1`, in their logs.
2. A recovery chose that removal. Only `use-1` saw it chosen, because its links to the others were cut.
3. The other three began another attempt, which kept only the slots from before the removal. Its owner crashed, and stayed down.

The two that were left were a majority of the three true voters, and `use-1` ran beside them. They said that a forced recovery had separated them from it, and it said that it was not a member.
Nothing was lost or set aside. The seed and the scenario show it at 5f1066c too.

## What causes it

Voters of different eras come together because the one with the longest chosen log can start a recovery that all may follow. Here that log is on a node which, by that same log, is no voter.
So it starts no recovery and overtakes none, and the command does not ask for its consent.

The other two still count four voters, and need a third. The removed node cannot follow them, since their era keeps less than it has seen chosen.
They cannot follow it, since its ballot is lower, and no log passes between eras.

## The ways on

- Start the voter that is down, and run `perch recover` again. Its return alone is not enough.
- If it is gone for good, make a backup with `perch backup folder` from the folders that are left, and [restore that](../docs/operations.md#lose-the-majority).
  In the simulator, the folders merged and had the acknowledged write, with the removed node's folder and without it.

Restarting the removed node does not help, since its disk records what it has seen chosen.

## Which tests show it

`TestR14RecoveryGoesOnBesideAVoterThatAloneSawItsRemoval` in `internal/sim` is expected to fail. In it, the removed voter leads the first recovery.
`TestSeedThatStrandsARecoveryBesideARemovedVoter` plays the seed, and `TestR14WaysOnBesideAVoterThatAloneSawItsRemoval` holds both ways on.

## What was tried

No fix was tried. One idea is to let the removed node start an era that keeps its log, and have one of the remaining voters lead it.
But a forced ballot is led by its owner, so that needs a new kind of ballot, and the command would have to ask a node that is no member.
It would also give a removed node, whose disk may be old, a say in which log goes on. The idea has had no second reader.
