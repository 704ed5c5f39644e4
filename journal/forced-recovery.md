# A forced recovery needs a majority's consent, and data is set aside only on proof

This design has been replaced: see [recovery-by-seal-and-commit.md](recovery-by-seal-and-commit.md).

## The problem
In the first release, `perch recover` told one node to save a ballot of a new era. Nothing could withdraw it, and any node that had
seen more chosen set its data aside as soon as it heard of that era. Reviewers showed three results, all with good disks:

- A recovery that had failed later made the healthy majority set aside 2,000 acknowledged writes.
- Two at once cost one of the two surviving disks. A second setting aside then deleted the first.
- One that ran during a snapshot never ended, because every snapshot was of the old era.

Our random seeds had missed these. They recovered at most once, after all faults had ended, so no recovery ever failed.

## What an era is for
With good disks, a forced recovery is plain Paxos and needs no era. Eras exist for the case that a disk is old, in which an absent
node may have applied writes that the others then replace. So the test for "may have diverged" has false alarms, and the design must
be safe and able to go on when the alarm is false.

## Options
| option | outcome |
|---|---|
| Patch the three cases, as the reviewers sketched. | The node that began a failed era stays out for good, and only emptying it helps. Not built. |
| Drop eras, and compare a running hash of the log. | No false alarms. But a node must know the hash at its peer's slot, which may be trimmed, and old data folders have none. Not built. |
| Commit an era in two phases. | Whoever agrees is blocked if the coordinator dies, so it still needs a way back. Not built. |
| Order ballots by round alone, so that the old era can outbid a failed one. | Leftover entries of the old era could then outrank what the new era has chosen. Not built. |
| **Consent, a way back, and proof (chosen).** | Below. |

1. The order only gives consent, in memory, for 10 s. The command sends it to each named voter with every poll. So a lost, late,
   repeated or concurrent order is the same as any other.
2. A forced ballot starts when a majority consents and has caught up. Other nodes ignore it until it has chosen a slot.
3. If it proposed nothing, the old era raises its rank above it, and its nodes come back. If it did, another recovery can take over.
4. A node that can follow nobody waits. It sets its data aside only when a leader says that a joined majority has on disk, under a
   higher ballot, everything that phase 1 found.

Every move is to a higher ballot, so with good disks safety is Paxos's own. The cost is a file of 270 lines, three flags in reports
and one constant. No format changed.

## Numbers
`TestRecoverySeeds` draws outages, and operators who run the real command whenever no node serves.

| code | seeds that fail |
|---|---|
| the first release's protocol | 124 of 300: 102 set data aside without proof, and 22 made no progress |
| this design without the proof (mutant `R14/failed_recovery_by_seeds`) | 27 of 300 |
| the first draft of this design | 7 of 1,500, and 3 of 1,500 with old disks |
| this design | 0 of 2,000, and 0 of 2,000 with old disks |

The 2,000 seeds with good disks had 4,006 forced ballots. In 25 the healed cluster needed the command once more.

## What we got wrong
- **We compared an era only with its parent and its siblings.** Recoveries that failed in a row left cousins, and three good disks that
  could not work together (9 of those 10 seeds). A node now remembers the eras that it hears of, and compares two logs by their oldest
  common era. An attempt that chose nothing is never a parent.
- **We meant to let every node of a failed recovery go back.** One that has accepted a proposal must not: after a recovery on an old
  disk, that entry would outrank a chosen write, and the fork would have no era to show it. `R14/proposal_binds` holds this.
- **We took an era's claim about its parent for granted.** The second draft passed 3,200 seeds with old disks, and then one **forked**. The node
  that began an era restarted, and forgot that its last slot was chosen. Phase 1 put a failed recovery's proposal there, and a node that had
  applied the slot followed. Now no node leads before it has seen those slots chosen. If none has, it takes another recovery.
- **We let any era start the next.** Of 7,000 further seeds with old disks, one retried for ever from the side that had less. A node now leaves
  the start to one that has seen more chosen. One other seed failed because the simulated operator took a last lease for health, and went home.
- **A node that waits is still running.** It used to halt at once, so nothing kept grants from crossing eras. Now that is checked.

## Data that is set aside
Folders lie side by side, and only an operator removes them. A full disk stops the node with a message that names them.

`perch backup folder` replays the whole log on a copy. The disk does not record which entries are chosen, and to record it would
still lag behind the acknowledgement. Replaying too much only adds writes whose clients got no answer. The copy links to the table
files, so it needs little room.

Whether a damaged node is the only voter used to come from the cluster file. The membership is in the database that will not open,
so the voters' names are now kept in a small file too.

## What remains
[Comparing the logs](stranded-voters.md) has since made the first three of these rare.

- A node with a good disk that had seen more chosen than a recovery kept still sets its data aside (327 times in the 2,000 seeds).
  That costs a snapshot, and disk space until an operator acts.
- If a recovery succeeds and one of its voters is then lost for good, such a node cannot take its place. The way on is a backup.
- Nodes remember ancestry only as far as their disks and their peers show it. A gap makes them keep apart, which is safe.
- A restart without `perch recover` starts no era. With four disks of five up and three of them rolled back, the simulator lost the
  writes, and the fifth node came back to a log that was not its own without noticing. An era for each such restart would catch that,
  but would set good data aside after ordinary power cuts.
