# Voters sign each change of members, so that an old disk finds itself out

**The problem.** If all voters of an earlier day come back on that day's disks and files, and hear no later voter, they go on alone. No system can prevent that: it is exactly what the old cluster sees after a power cut.
When the sides met, Perch stopped the one with fewer changes of members. That was a guess. An old side with as many changes went on serving, and one with more made the true voters set their data aside
([the bug](bugs/old-disks-go-on-alone.md)). The count also had to believe removed names, so a few stolen keys could stop a healthy cluster.

**What can be known.** The two logs are symmetrical, but one folder is not. The forgetful voter was on the true side first, and on the other afterwards. If it can be shown something that it made and has forgotten, it knows which side it is on.

**The rule.** Each folder has a secret, which its copies have too. After each change of members a voter logs an HMAC of the cluster's id, the era, the version of the members and the log's digest at that change.
Peers show a node its signature whenever its log may lack that. A node that has not joined then stays out of a restart until it has caught up. One that has joined stops for good, and tells the other nodes of its log.
The code is packages `signature` and `fork`.

Inodes, birth times and machine ids were rejected before, since they survive a volume's rollback.

## Attacks on the first draft

The draft had only been argued. These are the faults that we found in it, and each has a test in `sim/signature_test.go` and a mutant.

| attack | what the draft did | mend |
|---|---|---|
| A voter is cut off, and the operator starts a copy of its folder elsewhere. That signs a change. The first process is shown the signature. | It has joined and lacks the change, so it stops every node of its log. That log is a start of the true one, so this is **the whole cluster**. | A node whose log is a start of the sender's is only behind. A stop names its log by a digest at a slot after the Join, and a node that has the signed slots ignores it. |
| The true voters restart while the old disk is away. They wait for it, so they hold no lease. | The old side went on serving in full view of them, since it stopped only for a side with leases. | It also stops for a voter of the other log, if its own voters are no majority of that log's. |
| The operator has lost the later voters, and puts an old disk back on purpose. Months later a reader of the lost days starts. | Without the condition on leases, that would stop the only cluster there is. | A reader without a lease stops nobody. Nor does a voter that the old side can outvote. |
| The forgetful voter was given an empty folder after the copy was taken. | The new folder's signature replaced the old one's, and the copy could check nothing. | The log keeps the latest signature of each folder, 32 in all. |
| An old disk is recovered by force while the true voters run behind a partition. | Signatures of lower eras were ignored, so it went on, and told the true voters that they had been removed. | A lower era counts if it holds leases after this node has joined. A node with a lease ignores another era's dismissal. |
| After a power cut one voter has an old disk, and sees its signature. | It joined no restart, and a restart needs every voter. | It abstains only while no node in reach holds the signed slot. |
| A recovery has lost a signed change. | The signature barred its voter for ever. | A lower era bars nobody, and stops nobody without leases. |
| All nodes lose power before the sides meet, one true voter stays down, and the operator runs `perch recover`. | The old disk was a majority by its own count, so the command recovered it alone, in view of a true voter. | The command waits if a node that it leaves out has another log, and the founders are no majority of that node's voters. |
| A thief sends the notice that the log has stopped. | | Only a member's counts, and not through a removed relay. |

**A wrong guess.** We first put the voters' names into the signature, so that "no majority of that log's voters" could not be forged. Seeds 187 and 231 of `TestOldSideSeeds` failed: a folder that has been replaced signed
only the voters of its own time, and three old disks were a majority of those, though not of today's seven. The sender now states its voters. That may be forged, like its lease, but only to a node whose own signature proves that it has forgotten.

**Signing does not wait for the disk.** The draft signed a change once it was saved. But a signature says only that a slot was chosen, and a restart finds that slot on some disk. So it is enough to abstain while the slot is out of reach.

## What a tester found on real processes

**Lost writes on the true side.** The old disk went on alone, and restarted 34 times. That is 68 runs of its lineage, which keeps 64, so it no longer reached back to the cluster's last slot.
The logs could not be compared, and "cannot tell" counted as "agree". No signature was shown. The true voters took the old disk for a peer that was ahead, installed its snapshot over their good disks, and left as removed.
All 125 writes since the copy were gone from every disk. We had known of the 64, and had argued only the case in which the true side has the longer log.

| option | result |
|---|---|
| Show the signature whenever the log is not proven to have it. | The old side stops a round trip later. By then the true voters have believed its report of what is chosen. |
| Call a peer forked if it has chosen more, with a lower version of the members. | It misses an old side with as many changes. |
| List each log's latest 64 changes of members, with digests, in every message. | Taken: `lineage.Milestones`. Old disks have always missed a change, and restarts add none. Signatures now sign that milestone. |

The list begins at the first Join of this release, since nodes were upgraded at different checkpoints and would disagree on earlier changes. That Join is a milestone too, so it also tells apart two sides that were upgraded separately.
It is sent once on each connection, like the lineage. The test is `TestR21AnOldSideThatHasRestartedOftenIsNotFollowed`.

Milestones age too, if only after 64 changes. So a log that neither list can compare now counts as forked. A node that has merely missed that much is outvoted, and copies its peers.

**Stale reads after contact.** The old voter heard the true ones only through its own reader. It logged the fork, but knew no way back to them, so they never had a report of its to answer with its signature.
Our test had sent that report by hand, and so hid the fault. A node now answers a relayed report of another log or era by the way that it came, and the test sends nothing.

## Who sets data aside

Only a node that a majority of its own voters outvotes. Every other loser stops with its data in place, and the operator empties it.

An [earlier attempt](bugs/old-disks-go-on-alone.md) at stopping in place failed, since the old log came back in six ways. The stop is now saved in `data/FINDINGS`, and nothing clears it.
The node hears nothing, reports nothing, and shows no data to the operator's commands. The six tests pass with it.

One count of changes stays. A side with none since the logs parted stops for a running side that has some. That is no guess, since a true side has always changed its members. It serves copies from before the upgrade, which have no secret.

## The cost

One entry for each voter after each change of members, and about 60 bytes for each signature in a checkpoint. A cluster that never changes its members signs nothing.
An old side with fewer changes used to empty itself, and now waits for an operator. If the true voters restart meanwhile, they need `perch recover`, or that node's empty folder and enough others.

## Seeds

These ran at 3623714, on seeds that no earlier run had used.

| search | seeds | failures |
|---|---|---|
| `TestOldSideSeeds` | 26,000 | none |
| `TestDisputeSeeds` | 20,000 | none |
| `TestMinoritySeeds` | 12,000 | none |
| `TestOperatorSeeds` | 20,000 | one |

In that one, seed 5417650, an empty node's file listed only nodes that had since been removed. It rightly copied nobody, but gave the wrong reason. It now says to correct the file.
The old side's search does not restart often enough to age a lineage, which is why it missed the tester's first find.

## What stays

- The old side serves until its first contact. Its writes are then in its folders only.
- The rule was silent if the forgetful voters had been replaced, and wrong if one was moved back to the true side. [A later rule](two-sides.md) covers both.
- A copy from before the upgrade had no secret, and a side with 64 changes of members had forgotten what it signed. Both have [since been mended](bugs/old-side-is-not-always-stopped.md).
