# Recoveries that strand good disks: four causes, and a fix that was held back

**This fault is still there.** The four rules below, with their tests, are in commit de6310f, and were taken out again in the next.

## The problem
A [forced recovery](forced-recovery.md) starts an era. A voter that has seen more chosen than the era kept cannot follow it, and comes over only
once the era has a majority without it. An era that has chosen a slot cannot be undone. So if such an era needs that voter, both sides wait
for ever, although every disk is good. The only way on is a backup.

[A review](operator-review.md) found this in 2 of 1,000 recovery seeds. We tried seeds in which every outage comes during a change of voters, and 14 of 1,000 failed.

| | How the era comes to need the voter | Rule that we tried |
|---|---|---|
| 1 | Phase 1 finds a change of voters. The era chooses the slots up to it, and has no majority for the rest. | A new era proposes nothing until it has promises from a majority of every set of voters in the tail. Readers follow an attempt, since the tail may promote them. |
| 2 | A removal is checked before the outage, and reaches a leader after the recovery. | The leader orders a change only if a majority of the new voters is in its era. |
| 3 | The era has promoted a reader, which asks for the log from its neighbour in the old era. | A reader picks no feed of another era. |
| 4 | With four voters, a rival recovery draws away one that helped the first to choose. It learns further chosen slots there, and cannot go back. **No voters change.** | In an attempt, a node takes no peer's word for what is chosen. |

## Numbers
| rules | seeds with a change of voters | the three sets of recovery seeds, 2,000 each |
|---|---|---|
| none | 14 of 1,000 fail | |
| 1 | 4 of 1,000 fail | all pass |
| 1 to 3 | 0 of 2,000 | `TestRecoverySeeds` fails seed 223, by cause 4 |
| 1 to 4, first draft | 1 of 2,000 | `TestSeedsAfterALossyRecovery` **loses a write in 64 and forks in one** |
| 1 to 4 | 0 of 2,000 | all pass, but of 1,200 further seeds after a lossy recovery, 2060 is stranded |

Other changes moved the seeds' draws between the second row and the third. The later rows also mend a check: the simulator judges a setting aside by the voters
of the newest checkpoint, although a removal may since have been chosen and acknowledged.

## Why it was held back
We thought that to learn less is always safe. It is not.

- A node that restarts takes its own disk's record of an era by the same path as a peer's word. The first draft of rule 4 ignored both, and so passed over an era that had acknowledged writes.
- In seed 2060 a restarted node seemed free to go back to an older era, which raised its ballot for it. The node then learned more chosen, and could not. Rule 4 seems to widen that window from a message's trip to seconds.
- In that state a node holds slots of a later era under the attempt's ballot, and `unbound` overlooks them because they are within `Kept`. If it did go back, they could outrank
  what the older era has chosen. That would be a fork. It is reasoned and not shown, and a restart may open the same window briefly today.

## A fifth cause, which is mended
Seed 177 of `TestLossyRecoverySeeds` left four voters split two against two, although the older pair's log was a prefix of the newer pair's. A ballot names only its era's parent. The older pair had slept through
two recoveries, and so could not trace the line back to its own era. While nodes are apart, each report now lists the eras that its sender's comes from. That adds no rule, only facts that a node would have heard had it been awake.
It helps a node to join a recovery, but only while some node remembers the line. That is kept in memory, and a disk shows only the eras of its newest entries. When the scenario also restarted
the last node that knew the line, one seed of four was stranded. So the line should go into the checkpoint. One that returns to a running majority after two recoveries may still set good data aside, with proof.

## What to do next
Rules 1 to 3 showed no harm, and leave alone the rule for who may follow whom. For cause 4, try ignoring a peer's word only if the node's chosen slots and all the kept ones are of one era, and check `unbound`.

Rule 1 cannot foresee a change beyond a promise's first 16 MiB. All such rules close ways in, and give no way out. That takes comparing the logs, by a hash that survives trimming.

## Three earlier changes to tests, checked afresh
- **Emptying a machine that is down with another cluster's data** is right. In 800 operator seeds it happened 8 times, and never to a member.
- **Running `perch recover` again unless all voters serve** is right: in seed 16140 one voter's last lease had passed for health, and the cluster did need the command. It is a little less strict.
  A straggler has 15 s longer, and may be helped by the command. In 8,000 seeds the command was run again beside a serving voter twice.
- **`TestR17DaemonSlewsTheClock`** is less strict than its first form. A slew of 2% without warning still gives stale reads in 4 seeds of 4. The guarantees exclude that.
  One of 250 ppm, the guide's `maxslewrate`, gave none.
