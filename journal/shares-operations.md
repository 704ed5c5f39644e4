# Readers with shares: members, copies, audits and scans

Once the log carries what a write reads, and a node can fetch a key that it lacks, a reader can store only a share of the keys. Everything else took a node's folder to be all of the data:
snapshots, backups, audits, scans, promotions and recoveries. Each was a way for a part to pass for the whole, which would lose data without a word.
This page is how they were closed. Voters were whole then: [voters with shares](shares-for-voters.md) came later.

## Who says what a node stores

| option | |
|---|---|
| The cluster file | It can be edited under a full folder, and files differ while they are being copied. |
| A change of members, with a command to set a share | The log would name a share before the node had it, or after it had been emptied. It needs one more command, and a rule for each order of the two. |
| **The folder, stated by each join** | Chosen. The file matters only to an empty folder. A join comes after the snapshot, so the log never names a share that the present incarnation lacks. |

The record of the share is a key in the state's database, and not a line in `IDENTITY`. That file was the first idea, but `perch backup folder` goes on without it if it is damaged, and an image has none.
`IDENTITY` still gets the format 1006, so that an older build refuses the folder. a24aee12 does, in `serve` and in `backup folder`.

If the file and a full folder disagree, the folder wins and `perch status` warns. To refuse the start was the first draft. But the file goes to every node before the reader is emptied, so a crash in between would have kept a healthy node down.

**One flag covers three dangers.** A node with a share never reports `WholeDisk`. Restarts from disks, forced recoveries and promotions all ask for it already.
The log's own rule is apart from that: a promotion and a join with a share can cross, so whichever comes second has no effect.

**A node with a share cannot be a founder.** It would start from an empty state before the switch, and run commands that read its own store. So `perch init` and `perch restore` found the whole nodes, switch shares on, and add the rest.
Every partial state is then born of a snapshot, with its seed known, and no code handles a share that meets the switch.

## Copies

An equal share is copied by files, as before. Any other takes a walk of all the source's keys, since bins are scattered over every file.

- The walk reads a Pebble snapshot of the live state, and not an image. An image's links keep whole files, and a walk could not drop them as it goes. A snapshot keeps only the values that are overwritten meanwhile.
- To keep the chunks in key order, walkers would have had to buffer a file each. So up to 16 ranges are *lanes*, whose chunks take turns in any order. The receiver writes files for each, and after a break says where each goes on.
- A node gives up on a source that sends under 32 MB in 30 s, as a walk for a small share may. So each chunk counts the bytes that it has left out.
- The share `none` needs three prefixes and the records, and walks nothing else.

## Audits

The design had keepers compare a share among themselves. With one keeper in a region and two in all, a difference has no majority. But the voters have every key, so they can judge.
An audit adds up a hash of each key in 65,536 sums, which takes 512 KiB. Any share's hash is then one subtraction, and a grant carries the one for its holder. Disputes, outvoting and the confirmation of copies are unchanged.

A rebuilt reader may get the hash of its old share until it has joined. So the share is mixed into the name of the audit's log, and results for different shares are never compared.

## A wrong input

One node's altered value goes into the log as an input, every node stores the result, and R21 sees agreement.

| option | |
|---|---|
| Every keeper reads its disk for every input | That is the 30 reads that inputs were meant to save. |
| A running sum of new less old values, checked at an audit | It needs no read. But a plain `SET` does not know its old value. |
| Read in the background, from a Pebble snapshot for each slot | The applier would take Pebble's lock, and a snapshot is always open, which stops the sweep of a full disk. |
| **All compare with memory, and two keepers with their disks, just before the save** | Chosen. Until that save the disk surely has the old value. Two, since one may be the input's source. So a cold conditional write reads up to three disks, and not one. |

A save waits 50 ms at most for those reads. With 10 ms, and eight nodes on four crowded cores, up to 8% of a node's inputs went unchecked: `perch_inputs_unchecked_total` counts them.

**It notices, and does not prevent.** The trap's rule was to raise a dispute. But after the write all nodes hold the same data, so there is no side to choose, and to refuse clients would mend nothing.
The node keeps both values in a file, raises an alert, and asks for an audit, which outvotes a node with more altered keys. To prevent it, a second keeper would have to confirm each input before it is ordered.

## Scans

| option | |
|---|---|
| Pass the command to a voter's client port | It needs the user's password, and the cursor would die with that voter. |
| Stream the voter's keys to the asker | `KEYS ban:*9` would send every ban, and a slow asker would hold one of the voter's turns. |
| **Send the voter one step** | Chosen. The asker checks rights, passes the barrier, ends overdue keys and keeps the cursor. Any whole peer can take the next step. |

Each step opens a connection to the peer port. That is little beside the barrier, which takes as long as a write. Perch has no `RANDOMKEY`.

## Faults

All ran on four cores of a crowded machine, so they show answers and not times.

| run | result |
|---|---|
| `perch verify --shares`, three times, on 9 to 12 nodes in three regions: 126 faults of the kinds that it has, `split-share` among them | Every promise held, on 630,000 recorded reads and 152,000 writes. |
| A cluster of a24aee12 with 1.1 GB of data was upgraded, switched shares on and gave five readers shares, all under `perch verify` | It passed. |
| Four of those readers had disks of 900 MB. Under `perch verify` and `cold`, keepers were frozen, killed, emptied and killed during their copy; a region was killed; a share was split; all nodes were killed. | No answer was wrong. About 1% of the requests of `cold` failed, most by time-outs; writes stalled for 7 s when all nodes were killed. |
| Two keepers frozen for 5 s each, under the Go client | None of 29,800 requests failed. The slowest read took 32 ms. |
| Then a backup, a restore with other shares, and `SCAN` with `MGET` at a reader of each cluster and at a voter | All had the same 2,010,896 keys and values. |

A kill loses no unsynced write. Power is cut only on simulated time, in `bubble/cluster/shares_test.go`.

The first of those runs had 63,720 "wrong" answers, all for `match:` keys. They had been loaded by the `perch bench` of a24aee12, which numbers that family differently, and a value depends on the number. Loaded by the build that checks them, none was wrong.

## What they gain

`internal/lab/cases/shares.sh`, as of f1abfd6c, runs a voter and 1, 2 or 4 readers, with values of 300 bytes and data in proportion. Each figure is one run.

| shares | 1 | 2 | 4 |
|---|---|---|---|
| a reader's state in MiB, at 1.5 million keys for each share | 559 | 566 | 559 |
| the voter's | 560 | 1,035 | 1,972 |
| seconds for the reader's copy, with ten cores | 1.8, by files | 3.8 | 4.6 |
| bytes that the voter and a reader write for each write, with 1 GiB of memory | 2,101 and 2,225 | 2,862 and 1,604 | cut off by a time limit |
| the same with 256 MiB and a third of the keys, on crowded cores | 2,473 and 2,383 | 3,235 and 2,411 | 4,091 and 2,452 |

So four shares hold four times the keys in the same room, apart from the log and the stream. Two walkers read 270 to 430 MiB a second.
A reader writes 1.3 to 1.8 times less than a whole node, where the aim was 2. What is left is probably the log, the stream and the window, which every node writes in full. We did not trace that.
No disk was capped, and no rate was held for ten minutes. While voters are whole, their disks bound the cluster's writes anyway.

## What they cost

`perch bench --workload cold --once --readers 2 --keys 4000000 --reads 30000 --writes 5000`, with and without `--shares 2`, in turn, three times. Nine nodes of 256 MiB in three regions shared 32 cores, and the page cache was not bounded.
Each run measured for 10 s, from 4 s after all nodes had started. No request failed, and no answer was wrong. Figures are the worst region's p99, in ms.

| client | whole: reads over `PING` | `PING` | writes | shares: reads over `PING` | `PING` | writes |
|---|---|---|---|---|---|---|
| `tagged`, at keepers | 0 to 0.2 | 3.9 to 4.5 | 197 to 198 | 2.0 to 2.4, void | 16 to 23 | 243 to 260 |
| an edge with no cache | 0.6 to 1.0 | 4.6 to 5.0 | 198 to 199 | 14 to 50 | 9 to 20 | 222 to 264 |
| `in-order`, at any node | 0.4 to 0.5 | 2.4 to 2.8 | 196 to 198 | 14 to 33 | 15 to 26 | 247 to 267 |

**The limits of `PING` + 2 ms, + 3 ms and 10 ms more for writes are all missed, and the cause is not known.** `PING` itself is several times slower, so whole processes stall, and not only fetches.
The machine had 21 cores busy with shares, and 19 without, starts included.

Three nodes on four crowded cores, with 6,000 reads and 5,000 writes a second, did not show it: `PING` took 3.4 ms with shares and 3.6 without, and reads 4.0 and 0.1 more. Both runs were void.
There a reader took 0.68 of a core with a share, and 0.54 without. Comparing inputs with the disk took 0.03 of that, and flushes and garbage collection 0.02 more each. It collected 34 times against 20.
Next, profile the nine nodes once they have run for a minute, and with more memory. That would tell the collector from the compactions that follow a load. [It was the collector](runs/shares-growth.md#latency).

## Routing

Clients already chose a region's node by rendezvous hashing. Among the keepers of a key that gives a voter beside three thirds half of all reads. To prefer the smallest share gives it none.
So each keeper is weighted by the inverse of its share, and all four get a quarter.

Clients need the seed of the bins, so `INFO` shows it. The seed therefore stops only outsiders who choose names, such as players, from filling one share. It does not stop a user of the database.
An edge's pipeline of writes keeps to one node, for its order.
