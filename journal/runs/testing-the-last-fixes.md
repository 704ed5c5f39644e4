# A review of the last fixes

Someone who wrote none of them read these commits against R14, R15, R21 and R22, at 3f576e3. We looked for a lost write, a fork, a stale read, or a write that applies twice.
We ran single tests in the simulator, and no real processes or sweeps. So a verdict below rests on reading, unless it names a test.

## What broke

[A forced recovery can end a dispute in favour of the altered data](../bugs/recovery-settles-a-dispute.md). A client then reads the altered value. It has since been mended.

## What held

| commit | change | why it is safe |
|---|---|---|
| 3f576e3 | A sealed voter starts over beside a joined majority, even one with no lease. | That is a restart, which may come at any time. The folder stays sealed. Without the change, seed 248 and `TestR14FrozenProcessStartsOverForAMajorityThatAwaitsIt` fail. |
| 04bd260, 0014b99 | Reasons for waiting. | They change only words. |
| f362b28 | A log beyond comparison is a rival. | A node that is merely behind cannot stop the cluster. Its stop names a slot that the others have dropped, so they ignore it. |
| 7d818dd | A silence adds at most 250 ms to a spell. | That only delays setting data aside. The warning that it drops is of a log that takes part in the plan. |
| 0443eb4 | The masters' record names its cluster, and slow reads are given up with their writes. | A record of another cluster reads as empty. A read that is given up has no effect. |
| 6fb5718 | A connection stays open for 3 s after a write. | It closes no connection sooner. The waits around it grew by 1 s too. |
| 7ae5512 | An undone script's error no longer settles every copy. | The client only becomes more careful, and a script cannot forge those errors. |

## The seed tests, against 4277865

Every command is unsteady again, and `TestSeedsThatRecoverBesideARemovedVoter` has its 6 to 14 s. We found no changed count of seeds or limit in the recovery seeds. But the workloads are not the same:

- `strikeRecoveries` strikes at a drawn step of an attempt, where it struck at a drawn time after a forced ballot. Operators' clocks may be an hour off.
- An episode runs the real command up to 4 times, for up to 8 s each, where it gave consent up to 12 times. `strandBesideARemovedVoter` reaches its state by the new steps.
- The check of a node that sets its data aside is rewritten for ordered eras.
- `demandProgress` first empties the nodes that have stopped for good.

The first three follow from the new mechanism, and the last from signatures.

6fb5718 loosened three time limits by about 1 s, with the longer lull. One is older than that rule: `TestAHandoverAnswersABlockedReadBehindAWrite` allows 4.9 s, and allowed 2 s in 4277865.

## Suspected, and not shown

`Lull.Start` does not note the time of a write that has waited and been cleared. So `MayFollowAWrite` may miss a slow read behind it, which a node in doubt then does not give up. A client that timed out on that read would resend the write.
