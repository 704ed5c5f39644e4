# A removed name never returns

**The problem.** A name could be removed and added again, so a disk that knew of a removal proved nothing about today. Three bugs came of that.

- A node had to listen to a removed name whenever it doubted its own log. So [a removed key](bugs/removed-node-keeps-its-key.md) got all data from a node that was cut off for 5 s, could hold up a restart, and with a few others could stop a cluster.
- A restart had to wait for [a removed voter in the cluster file](bugs/stale-file-holds-up-a-restart.md). Three attempts to pass over it had forked the log.
- A name could mean several machines, so nodes kept [former addresses](bugs/former-address-blocks-a-restart.md) and refused to dial them.

**The rule.** The log refuses to add a name that it has removed. Any disk's list of removed names is then true for ever. Its node shuts those names out whatever its file says, and ignores them in that file.
A voter that only moves keeps its name and its folder, and the files say where it is. The code is package `removal`.

## Logs of earlier releases

An earlier release may have added a name again in slots that a disk lacks. That disk may be an ordinary laggard at the upgrade.

| option | result |
|---|---|
| Mark each removal with the release that made it, and stay cautious about the old ones. | That was the plan. But those names would keep all three bugs for ever, in every cluster that had ever removed a node. |
| Mark the log. | Taken. Each Join of this release says that no later slot adds a removed name. Once a log has one, all of its removals are final, the old ones too. That is at the first start after the upgrade. |
| Shut nobody out until then. | Simpler, but a thief that keeps asking for a snapshot would get one during the upgrade. |

Until its log has such a Join, a node hears the removed names that its file lists, waits for them in a restart, and heeds any other's claim to have more of the log. That needs no timer, where the old rule had three.

## What went, and what stayed

The doubt after 5 s without a majority, the count of later voters, the wait for a listed caller and the former addresses are gone. `replica/removed.go` went from 305 lines to 106.

We meant to delete the limit on growth (`roster/growth.go`), which nodes of 5f1066c relied on. With names that never return, its model passed without either of its two clauses, so neither served that purpose any more.
But `TestR15ClusterDoesNotGrowBehindAVotersBack` forks without it: three voters grow to five while one is down, and two old disks and that voter's good one go on alone.
So the clause that limits promotions stays, and the one that refused removals is gone.

A running node now picks up new names from its cluster file. `perch verify` needs that: it gives each member that it replaces a new name, and only the files know the emulated way to it.

## The cost

- Operators give each added node a new name. With TLS that is a new certificate too.
- Checkpoints used to keep the last 1,024 removed names, and a forgotten name's key was heard again. They now keep all. Once those take 256 KiB, some 20,000 removals, no node can be added.
- A file that has the old address of a name which an earlier release added again elsewhere is believed now. That release warned of such a file at each start. Correct it before the upgrade.
- Two old disks of five, whose files are as old and still list a removed voter, used to wait for that voter. That was luck, since without the stale name they went on. Now they go on in both cases, until [their signatures](signatures.md) stop them.

## What stays

- A node that has not yet learned of a removal treats the name as a member. Nothing that it can read or hear says otherwise.
- A forced recovery on old disks can undo a removal, like any other write.
- A copy of a folder from before the upgrade, taken between a name's removal and its return, may go on alone with a file as old. It then shuts that name out, and has no secret. If the name is the only voter that it meets, nothing stops it.
  The last release silenced it, by believing what a thief could say too.
