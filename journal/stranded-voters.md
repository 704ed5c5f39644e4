# Recoveries that stranded good disks: compare the logs

## The problem
A [forced recovery](forced-recovery.md) starts an era, which claims to share its parent's log through one slot, `Kept`. A voter that had seen more chosen could not follow it, and came over only
once the era had a majority without it. An era that had chosen a slot could not be undone. So if such an era needed that voter, both sides waited
for ever, although every disk was good. The only way on was a backup.

[A review](runs/operator-review.md) found this in 2 of 1,000 recovery seeds. Of seeds in which every outage comes during a change of voters, 14 of 1,000 failed. There were five causes:

| | How the era comes to need the voter | Scenario, `TestR14...` |
|---|---|---|
| 1 | Phase 1 finds a change of voters. The era chooses the slots up to it, and has no majority for the rest. | `RecoveryThatChangesTheVotersStrandsNobody`, `RecoveryThatFindsAPromotionStrandsNobody` |
| 2 | A removal is checked before the outage, and reaches a leader after the recovery. | `LateRemovalLeavesTheEraItsMajority` |
| 3 | The era needs a reader that has not heard of its own promotion. | `PromotedReaderWhoseFeedIsOfAnotherEra`, `VoterThatMissedItsPromotionConsents` |
| 4 | With four voters, a rival recovery draws away one that helped the first to choose. It learns further chosen slots there, and cannot go back. | `RivalRecoveriesDoNotSplitTheVotersInHalf` |
| 5 | A voter has slept through two recoveries, and nobody remembers the era in between. | `VoterThatSleptThroughTwoRecoveriesFollows` |

In all but the third, the two logs were equal as far as both went, and no node could tell. That is the one cause behind them.

## Options
| option | outcome |
|---|---|
| A rule for each cause (de6310f, removed in 82dc6db). | No failure in 2,000 seeds, but a draft of the fourth rule lost a write in 64 seeds after a lossy recovery, and the final form still stranded 1 of 1,200. Such rules close ways in and give no way out, so they need every voter back. |
| Tell a node the eras in between (349a4cf). | It mended the fifth cause while some node remembered the line. With that node restarted, one seed of four was stranded. The lineage has replaced it. |
| The latest era wins, and a voter that cannot follow is rebuilt and still counts, as in Viewstamped Replication. | It needs an era to begin atomically across changes of voters, and a rebuilt disk to keep its votes. It also sets data aside before a majority has replaced it. Not built. |
| A running hash of every slot. | A node needs the hash at its peer's slot, which it may have trimmed. Not built. |
| **A hash of who wrote each slot (chosen).** | Below. |

## The design
Each entry carries its **author**: the ballot that first proposed it. A ballot proposes one value for a slot, so slot and author name the value. Authors change only with the leader's ballot, so a
whole log is a short list of runs. The checkpoint keeps the last 64, with a hash chain over all of them: the **lineage** (`internal/protocol/lineage`). It survives trimming, restarts and snapshots.
This is Raft's log matching, except that Paxos merges tails slot by slot, so one matching slot proves nothing and it takes the chain.

While nodes are apart, each report gives a digest of the sender's log at each such peer's last chosen slot. A node may follow an era whose log contains its own. Nothing else about recovery had to change:
the voter with the longest log already started the next one. The map of remembered eras is gone. For the third cause, a node no longer refuses its consent because it takes itself for a reader.

The cost is 8 bytes for each entry in memory, 9 for each batch on the wire or disk, and up to 1.6 KB in each checkpoint.

[protocol.md](../docs/protocol.md#forced-recovery) has the safety argument. Digests opened one new hole, which it closes. An era's first slots may be equal to its parent's although later ones differ. A witness used to sync only
that first slot as chosen, so after a power cut its log could pass for a prefix of the parent's. Now it syncs a slot that its era *wrote* (`TestR14EraThatBeginsLikeItsParentIsNotPassedOver`).

## The fork that we had only suspected
While trying the fourth rule we reasoned that a restart might open a window for a fork. It did, and it was not brief. `TestR14CatchingUpInARivalRecoveryIsRemembered` showed it in 4 seeds of 4:

1. A recovery on an old disk loses writes, and acknowledges another in their place.
2. The voter that has the lost writes starts a rival recovery, and a laggard catches up from it. A log stamps all that it receives with its present ballot, here the highest.
3. A power cut makes the laggard forget that those slots are chosen. They now look like proposals, and `unbound` overlooked them because they are within `Kept`.
4. It joins the real era, and in the next phase 1 its entries win. The acknowledged write is gone at the voters. A reader at the same ballot still has it, and nobody notices.

To mend `unbound` is not enough, since a node may bring any entry into a new forced ballot. The fault is the forgetting. So once a cluster has had a forced recovery, a node syncs with such entries that they are chosen (b24405c).
No random seed had found this: it takes five voters, an old disk, a rival and a power cut.

## What a second review found
Each was found by reading, and then shown by a scenario that failed. No seed had found any.

| scenario, `TestR14...` | what happened | the mend |
|---|---|---|
| `CatchingUpInARivalRecoveryCountsAtOnce` | The fork above, with a pause in place of the power cut. A node saw what was chosen only at its next flush. If the lost writes and a forced ballot came in one batch, it carried them in as proposals. An acknowledged write was lost in 10 seeds of 32. | After a forced recovery, a node that catches up chooses as it receives. To do so only before following a peer would have missed the node that starts a recovery itself. |
| `VoterThatMissedAReplacementConsents` | With good disks, no recovery could start (3 seeds of 4). A voter counted the disks by a list of voters that was out of date, and refused its consent. It could learn the new list only by following a failed recovery, which takes consent. | A node does not go by its own count while a peer of another era has seen more chosen. The node that starts the recovery still counts. |
| `SnapshotFromBeforeTwoRecoveries` | With good disks, no recovery could start (4 of 4). A power cut kept a voter's promise and lost its later checkpoints. The laggard refused its snapshot as one of an unrelated era, and nothing could be released to renew it. | A node that starts with a checkpoint of another era saves it again. |

## What a third review found
The fork above had a wider cause than forgetting what is chosen. Phase 1 believes the highest ballot, and that rests on promises, which an old disk forgets. So *any* entry of a lost log
could come back, a true proposal as well as a slot that was caught up on. Each row was shown by a scenario that failed.

| scenario | what happened | the mend |
|---|---|---|
| `TestR14Leftovers...`, four routes | A recovery fails, and leaves proposals with one voter. An old disk forgets it, so the next has a lower ballot, and acknowledges a write. A later phase 1 with that voter lost the write (4 seeds of 4). It takes only three voters. The same happened with proposals of an old era that had raised its ballot. | Leftovers of another era are void from the first slot whose author differs (`paxos/leftovers.go`). |
| `TestSalvagePrefersNoLeftoverToAnAcknowledgedWrite` | `perch backup folder` lost the same write (4 of 4). | It now merges with phase 1's own code, and goes by what each disk knows to be chosen. |
| `TestR14LostChangeOfMembersStaysLost` | A lost log's second change of members fitted the cluster's version. Phase 1 revived it, and a removed node was a member again (4 of 4). | The same voiding. To rank such entries last would not have been enough. |
| `TestR14RecoveryOfFormerVotersYieldsToARunningMajority` | An old disk and a replaced voter were recovered while cut off. When the network healed, the running majority began to set its data aside (4 of 4). | A running majority does not yield to an older list of members. |
| `TestR14MajorityRecoversBesideAHigherEraThatDiffers` | Seed 467 of `TestLossyRecoverySeeds`. A majority of disks left the recovery to a higher era, although the logs differed and that could never lead them. | It does not wait for a log that is proven to differ. |
| `TestR14RecoverAsksAVoterThatItFindsPromoted` | With good disks, the recovery found a promotion, and the command never asked the new voter for consent. `TestSeedsThatRecoverFromAnyMajorityAfterChanges` found it in 5 seeds of 1,000. | The command names the voters again, and asks. |
| `TestR14ProposerOfAFailedRecoveryKeepsItsData` | Seed 160 of `TestSeedsThatRecoverFromAnyMajority`. A good disk with proposals of a failed recovery was set aside just as two voters died, which left too few. | Given the same proof, it voids the proposals and follows. After a change of members it may be the only old voter to hold them, so it does not. |

Voiding is Raft's rule of truncating at a conflict, except that the entry stays for its marks (R7). It applies only across eras, so a cluster that was never recovered runs as before.
We weighed two other rules. One ranks last the entries of any era that kept less than the cluster's latest has written. With good disks that can override a chosen slot. The other keeps a node with such leftovers out
of a recovery, and so strands good disks. The two earlier mends for catching up now matter only where authors cannot be compared.

## Numbers
These were measured in the work that did not land (4f822e3), from which the design was then brought over.

| seeds | before | now |
|---|---|---|
| `TestRecoverySeeds`: stranded | 2 of 1,000 | 0 of 20,000 |
| the same: good disks set aside | 145 in 1,000 | 216 in 20,000 |
| `TestSeedsThatRecoverAChangeOfVoters` | 5 of 500, with digests turned off | 0 of 2,000 |
| `TestSeedsThatRecoverFromAnyMajority`, in which a minority stays down | 6 of 500, with digests turned off | 0 of 2,000 |
| `TestLossyRecoverySeeds` and `TestSeedsAfterALossyRecovery` | | 0 of 2,000 each |

One of the 20,000 fails for another reason. In seed 11778 the recovery succeeds, but a reader that was paused six times sits out (R10) for longer than the simulator waits.

## What we got wrong
- **We let a node bring unchosen entries only from an era's parent.** A voter that had slept through two recoveries was then set aside, in the very moment that another voter died (1 seed of 2,000).
  A log that contains a slot of the sleeper's era must have gone on from that era, so the lineage answers this too.
- **A rule that readers take no feed of another era proved needless** once any member could consent, and we took it out.
- **Two tests went on passing without their guard.** The era's no-op shifted their write past the lost slots. They now also check that the lost write has not come back.
- **The simulator judged a setting aside by the voters of the newest checkpoint,** although a removal had since been chosen (1 seed of 4,000). It now goes by the leader's chosen voters.

## What remains
- Logs that really differ, after an old disk, still need a majority on one side. Otherwise the operator must choose a side, by a backup.
- A voter that is ahead of a recovery by slots of an older release [cannot be compared](bugs/logs-cannot-be-compared.md).
- A write from before a failed recovery on an old disk [may be lost by the next](bugs/failed-recovery-on-an-old-disk.md), although that has good disks.
- If both sides of a split have changed their members as often, the higher ballot prevails, whichever side that is.
- A good disk that holds proposals of a failed recovery is still set aside if the old era prevails and has changed its members. If that era loses a voter before the node is rebuilt, it is one disk short.

## Two earlier changes to tests, checked afresh
- **Emptying a machine that is down with another cluster's data** is right. In 800 operator seeds it happened 8 times, and never to a member.
- **Running `perch recover` again unless all voters serve** is right: in seed 16140 one voter's last lease had passed for health, and the cluster did need the command. It is a little less strict.
  A straggler has 15 s longer, and may be helped by the command. In 8,000 seeds the command was run again beside a serving voter twice. It has since been [made strict again](bugs/two-good-disks-stranded.md).
