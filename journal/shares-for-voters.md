# Voters with shares: the plan

**None of this is built.** Today [only readers have shares](shares-operations.md), so the data must fit on a voter's disk. Once voters drop keys, readers hold data that voters lack, and durability rests on their disks too.

## What promise 1 must then say

A *replica* is a voter with named keepers that cover every bin. One bad disk among them makes it bad. No minority of replicas may lose a write.
Count majorities in replicas, and never in regions or nodes. Otherwise three disks of 30, none a voter's, could hold a bin's only current copies.

## The rules

1. **Replicas are in the log.** `Member` names the voter that it completes. A change of members has no effect if it leaves a voter's replica without some bin.
2. **A keeper counts by its data, and not by its membership.** A join already states a share only after the snapshot. It must also state the slot from which that folder has been synced, and a removal checks it at its own slot.
   Otherwise three empty keepers could be added, and the three old ones removed while the copies run.
3. **Voters trim only what every replica has,** or has been removed for lacking. A keeper's word counts only if its joined incarnation gave it after saving the slot, and a new join voids it. A keeper's disk may have been emptied or rolled back since.
4. **A voter that took a snapshot joins only once that slot is safe** by rule 3. Keepers' full disks refuse writes, share by share.
5. **A node that is outvoted, or left behind by an era, stops** if it has a share's last copy. Today it sets its data aside.
6. **A restart from disks and a forced recovery name each bin that lacks a keeper** whose chosen log the new one contains, and refuse until there is none.
7. **Cuts.** At a cut's slot every keeper saves a checkpoint, as for an audit. `KEYS`, `DBSIZE` and backups take one keeper's part for each share. A restore to a time runs the one log on each part in turn.

## What changes in the code

| today | then |
|---|---|
| `isPartialVoter` in `roster/change.go` voids a voter's share. `config`, `admin.checkShare`, `store.sendShare` and `checkMembership` refuse it early. | Rule 1 takes its place. **Lift these last,** once backups, restores, scans, audits and a forced recovery have passed, and someone else has tried to lose data. |
| `diskFlags` withholds `WholeDisk` from a share. | It says only that the log is whole. Rule 6 speaks for the keys. |
| A snapshot needs one source whose share contains the new one. | A larger share needs several sources at one cut. Merging shares is the same work. |
| A voter's sums vouch for each reader. | Voters vouch for the common keys and their own share, and keepers for each other. `binSums` already gives any interval, so keepers with unequal shares can compare their overlap. |
| One whole peer takes each step of a scan. | A step visits one share, and the cursor names it. `ScanOrder` gains a share. |
| A backup is one image. `checkOffered` and `Staged.finish` refuse a share as one. | It is a set of images of one cut, whose shares must add up. The vault's catalog needs that too. |
| `coverage` asks for two copies in a region, for speed. | It must also page when a replica lacks a bin. |

## Order of work

First a model of rules 1 to 4, with lost, emptied and rolled-back disks and any order of commands. Then cuts and backups, which can be tested while voters are whole, by ignoring their keys. Then recovery, and last the command that narrows a voter.

**Why not yet.** A node that keeps all of 3.2 TB needs about 1.8 GB/s of disk at 275,000 writes a second, by arithmetic. Two or three disks give that. Build this when the data outgrows one machine.
