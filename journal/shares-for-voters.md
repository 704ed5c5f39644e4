# Voters with shares

While [only readers had shares](shares-operations.md), the data had to fit on a voter's disk. Once voters drop keys, readers hold data that voters lack, and durability rests on their disks too.
This page is how promise 1 survives that (R37).

## What promise 1 counts

A *replica* is a voter with named keepers that cover every bin. One bad disk among them makes it bad. No minority of replicas may lose a write, after any order of commands.
Counted in regions or nodes, three disks of 30, none a voter's, could hold a bin's only current copies.

| who names the keepers | |
|---|---|
| The cluster file | It needs a new field, and files differ while they are being copied. |
| A new command, before a voter is narrowed | One more step to forget, after which a folder has been emptied for nothing. |
| **The log, at the join that needs them** | Chosen. The user adds readers and rebuilds a node, as for any share. The join takes spares of its region, or has no effect. |

A replica has as few keepers as cover it, so a second copy in a region is a *spare*, whose loss makes nothing bad. A join can name a spare that is down. Its replica then counts as failed, and `perch status` says so.

## When a voter may trim

| option | |
|---|---|
| What **every** replica has (the first plan) | One dead keeper, or a lost region, pins every voter's log until an operator removes it. At 100 MB/s that fills a terabyte in three hours, so a minority's failure would stop writes. |
| What its own replica has | A dead keeper fills its voter's disk. To give up then is unsafe: two keepers that merely lag leave one copy, with no disk lost. |
| What a majority of whole replicas has | Two dead keepers of different shares, in two regions, stop all trimming. With 30 nodes that is an ordinary day. |
| **What a majority of replicas has, bin by bin** | Chosen. Logs grow only while most copies of some bin are away. Writes are then refused for want of room, and nothing is lost. |

**A node's word** is not its synced checkpoint, as planned, but how far its saved log is known to be chosen. `Vote.Chosen` already held that for recoveries.
A checkpoint trails by a gathered set, and moves only while slots are released. So a join that waited for it could wait for a majority that needed that join.

## Why it is safe

Nothing tells when a disk was rolled back. So the invariant is that each word is *true, or its node is bad*. A majority has vouched for each safe slot and a minority is bad, so one good replica has it. Later slots are in a majority of voters' logs.
All that remains is that no node passes for good too early, and that no command takes a copy away.

| danger | rule |
|---|---|
| A keeper vouched for slot 100, and was rolled back. | Its next join is later than 100, and it is good only once it has kept that. The old word is then true again. |
| An emptied voter's snapshot lacks the log that lagging keepers need. After two such rebuilds one voter has it. | A new folder is good only once its join is safe. |
| A folder with a smaller share leaves bins to a spare that lags. | The same. A folder with data and another share first saves that it is not whole, or a crash would forget the debt. |
| A voter with a good disk takes a snapshot, and so drops unsafe slots. | It waits until the snapshot is safe, counting itself. |
| A keeper is replaced by one that lags. | A replica has a slot only if **all** its nodes with that bin do. The successor is named first, and the removal waits until that change is safe. |
| Voters go from three to five while the new keepers lag. | Each change waits until the one before is safe among the next members. |

Three parts of the first plan proved needless:

- **A new join need not void the old word,** by the first row.
- **A keeper need not state from which slot it is synced.** One test of the last change's slot covers promotions, removals and successors.
- **A restart from disks need not refuse for a missing keeper.** The voters' logs decide it, and to go on loses nothing. Only the missing share's commands fail.

We also dropped a guard that compared each report's share with the log's before a snapshot. A node with another share is bad until its join is safe, which covers it.

## What the model and the simulator found

`custody/model_test.go` runs the real rules among abstract disks. After a step it removes each minority of replicas, and asks whether every bin could be rebuilt.
The first version passed 1,500 runs and was nearly worthless: it caught 6 of 18 mutants, since nodes kept up too well for any slot to be on a bare majority.
With spells in which some nodes are stuck it caught 11 of 16 in 3,000 runs, four of them only after 30 to 50 s. So each guard also has a written schedule. The other five need a second process under one name, or an order too rare for it.

The simulator's disks hold every key, so a loss would show in no answer. `checkCustody` asks the model's question of them instead. It found no loss, but two ways to be stuck:

- **The quorum needed the gatherer.** The last whole voter lagged behind all the logs, and another voter died. No one node had its keys, and to gather them took an entry in the log. Now keepers that stand at one slot [serve a cut without one](../docs/protocol.md#shares).
- **`perch recover` waited for such a voter,** although the others were a majority. It now leaves it out.

Reading the code found three more. A recovery's joins stated no share, so the log would have called every founder whole. The longest log need not reach back the farthest, so the plan names an *archive* and *lenders* of snapshots.
And a keeper that met a trimmed upstream asked only for a snapshot, which no node may have: it now asks each voter for the log first.

## On real processes

`internal/lab/cases/replicas.sh` forms three voters with a24aee12, upgrades them, and runs each step under `perch verify`. Nine to eleven nodes shared four crowded cores, so it shows answers and not times.

| step, with disks of 600 MB and 100 MB of data | result |
|---|---|
| Add six readers, and rebuild each voter with `1/3` | Promises 1 to 3 held. |
| Kill a keeper and replace it; split a share | Held. |
| Empty a region's disks; then kill every node | Held. |
| Kill two keepers of one share, write until the disks are full, and empty the third | Writes were refused after 300 MB, and no node stopped. The two came back from the voters' logs, and writes went on. |
| Kill every node, and `perch recover` without a region | Held. Every imported value was then read back at three nodes. |

The first three steps also passed with 1,577 MiB of values on disks of 1,500 MiB, and every value was read back at one node. Each of these is one run.

Those runs missed three faults that another tester's found, all with shares of different sizes or with spares:

- A voter that waits for a snapshot still grants leases. So the others passed for ready, and waited for a logged cut that only it could let through. The simulator had assumed that a node with a lease can log.
- `perch recover` wanted one lender with all of a voter's share. And with no leader, that voter's keeper never learnt that it was behind, so the voter dropped one snapshot after another.
- Messages advised emptying a spare that had the last copy.

An import of large values fell to 2 MB/s with shares, against 15 without. We suspected the window. It was the store, which waited for a count of sublevels that Pebble had no reason to lower: see `store/depth.go`.

## Founding

A node with a share can begin only from a state whose keys are spread. With no whole node there is none to copy.
So each founder works that state out by itself, from the cluster's id, and stages it like a backup. To send an empty backup instead would have needed the same seed in a repeated `perch init`, before the id was known.

## What is left

- A dead keeper's place is not taken by a spare until an operator removes it.
- A rebuild makes its replica bad for as long as the copy takes, also when it only narrows a share. To drop keys in place would avoid that.
- With one or two voters no node of a replica can be rebuilt, since its data cannot be spared. Add its successor first.
- Writes [are slowed for keepers' disks](slow-keepers.md), and not for their processors or links.
