# Cuts: all keys at once, when no node has them all

Scans, backups, exports, audits and snapshots each took one whole node for granted. Once [voters have shares](shares-for-voters.md) there may be none.
`KEYS`, `DBSIZE` and each step of `SCAN` promise one prefix of the log, so it is not enough to ask each keeper: a `RENAME` between two shares would show twice, or not at all.

## Getting the keepers to one slot

| option | |
|---|---|
| Take each part at its own slot, and replay the log over them | The applier reads no spread key, so this is sound. But the result is not a state until the replay ends, and a node that started from it would need a new phase. It does nothing for scans. |
| Take the parts first, and lay the asker's window over them | It needs no entry. But the window may turn over in between, and no second keeper has the same part. |
| Every node saves and holds at a cut's entry, as the plan had it | Each step of a scan would seal a set on all 30 nodes. A hold needs an expiry, and a replayed entry would take one for nobody. |
| **Keepers are told of the cut before it is logged** | Chosen. A node that expects nothing does nothing. A hold lasts as long as a connection. The entry changes no result, so it needs no feature level. |

Requests name their bins and the key to go on from, and keepers remember nothing. So a second keeper, which also holds the cut, takes over in the middle of a backup.

**The first version needed a majority, and that was a hole.** The simulator of replicas found a voter that lagged behind the trimmed log, whose share no single node contained, and without which there was no majority.
But then nothing is released, so running keepers stand at one slot. The asker now uses those that have saved exactly what it has. `perch backup --salvage` gets that for free.

The second version did so only if the asker was not ready, and a tester found it stuck for good: a voter that needs a snapshot still grants leases, so its peers were ready. Now the two kinds are tried in turn, and the log first gets one second.

## Where the parts meet

The plan made a backup a set of images, whose shares the catalog must add up.

| option | |
|---|---|
| One image of files for each share | It is the fastest, since shares go side by side. But the vault's names, receipts, pruning, scrubbing and holds all learn of sets, each keeper needs the vault's credentials, and each image repeats what is common. A restore with other shares must unpack them. |
| **One node merges the keepers' keys into one stream** | Chosen. It is the format of a filtered snapshot, with the records and pages first. The vault did not change. The end mark is written only after every bin has been read, so a backup that lacks anything is no backup. Any share can be picked out as the file streams by. |

So a snapshot from several sources is the same code: its source gathers, and the receiver sees one walk. An export streams the file, and only the records and pages touch its disk.

**The price is that all data passes one node,** though neither its disk nor its memory. It has two batches of each share at a time, of 1 MiB, or 4 MiB from another region.

## Scans

The plan had a step visit one share, and the cursor name it. That cursor dies when a share is split, and keys come out of order. Here each keeper takes a step from the same key, and the reply ends where the first of them stopped. The cursor is still a key.
A step therefore returns about `COUNT` keys for each share. It waits for the barrier and then for the cut: one entry could do both, at the price of metering it.

## Restores

Each node is sent only its share, and is founded as soon as it has that. A cluster starts only when every founder has its id, so an interrupted restore goes on with the shares that are left.
From the vault, one share at a time is loaded and the whole log is run on it. All passes go by one listing, so they end at the same slot, and a node refuses a part with another name.
An export with a prefix loads only that prefix, for the same reason that a share can run the log.

A whole node's backup is files, so it is unpacked once and written as keys. If shares were off, the command runs the raise and the switch itself, with a seed that follows from the backup.

## Audits

The plan had keepers compare their overlaps among themselves. That needs new messages, and a second rule for outvoting. But sums add up.
So a voter fetches the sums of the bins that it lacks from its own keepers, and its grants say what any share should come to, as before. Majorities are then counted in replicas.

One name cannot say where such sums came from. If any part is an unconfirmed copy, the grant says so, and counts as no source. Without that, a keeper and its copy outvoted the healthy third.
So do the sums of [a keeper that has come from another replica](bugs/a-moved-keeper-counts-twice.md) since the audit's slot.

## Figures

`SHARES=4 KEYS=8000000 MEMORY=2GiB internal/lab/cases/cuts.sh`, three times on 32 quiet cores and one disk. That is 2.6 GB, on one whole node and on four shares in one region. A time limit cut each run short, so the last rows have fewer.

| seconds | whole | four shares |
|---|---|---|
| backup | 4.5 to 5.1 | 5.7 to 6.5 |
| export | 16 to 19 | 12 to 15 |
| the first `DBSIZE` | 5.1 to 6.6 | 1.4 to 1.7 |
| `KEYS` that visits every key | 6.7 to 9.5 | 2.0 to 2.3 |
| restore the whole node's backup | 6 to 13 | 29 to 36 |
| 1,000 steps of `SCAN`, of 1,000 and of 4,000 keys | 1.6 to 2.5 | 16 and 17 |
| write 1.6 million keys, alone and beside a loop of `SCAN` | 4.0 to 5.0, and 4.1 to 4.8 | 10.1 and 10.2, once |

On four crowded cores, 1.5 million keys took 2.0 s to restore into one node from files, and 2.6 s into four from a gathered backup.

**A gathered backup runs at 400 to 450 MB a second, against 510 to 580 from files.** In a profile the one goroutine that compresses took 42% of the gatherer's time, as it bounds a backup of files too. Its own share's read took 25%.
At that rate 3.2 TB take two hours. To go faster, compress chunks side by side, and then write one object for each range of keys.

## Under faults

`cuts.sh` without `SHARES` runs six nodes in halves, with 500,000 keys, under `perch verify`. It backs up while two of a share's three keepers are frozen, while one is killed, and while one is emptied. Then it widens a voter to all keys.
Each backup, the kept log to the same position, and the log's end are restored into thirds, and read with `SCAN` and `MGET`.
In each of three runs every key was equal, no transfer broke, and promises 1 to 3 held. The last two also restored a backup of three stopped folders.
Nodes had no distance between them, so a fault may have missed the keeper in use. Two runs waited for a frozen one. The test on simulated time kills exactly that keeper.

## What stands in the way

- A backup is one object. S3 takes 10,000 parts, and the node holds one in memory: 360 MB at 3.2 TB.
- A restore from the vault reads the full backup and the log once for each share, in turn. `extract`, and an export with no prefix, still need room for all the data beside their file.
- After a break, a restore reads its file again up to that place. If that takes over a minute, the nodes have dropped their part, and that share begins again.
- A hold keeps every overwritten value until the backup ends, where an image lets go of each file that it has sent. The second keeper gives way once its disk is tight, and the first only when that is exhausted.
- The simulator has no cuts. They run on simulated time in `bubble/cluster/cuts_test.go`.
