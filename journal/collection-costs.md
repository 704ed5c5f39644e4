# What collections, lifetimes, scans and large values cost

**A busy small collection takes three times as many writes from one node of a far-flung cluster. A queue's write, a transaction and a write with a lifetime cost a quarter to a third less.
The target is still missed: every write measured here is under 0.3 of Valkey's work for each processor second, and so is `SCAN`.**

## The problem
[These were the worst cases](node-costs.md), at 0.07 to 0.25. Profiles put only a third to a half of a collection's write in the applier. The rest is what every write pays, so an `INCR` got 0.2 too.

The worst fault was in none of those cases, whose collections are tiny and idle, or large. It showed in a profile of twenty busy hashes of 3 KB: each write had a slot to itself.

## Estimates
An origin adds the bytes of its writes in flight to a key's size, since it cannot know that they only overwrite. So from about 150 in flight, any write to a hash of ten counters "might" make it large, which costs 400,000 units.
Each was then too costly to share a slot, and a user's window held 500. A range was rehearsed with a margin that alone was above the limit for sharing. A pop with a count reserved for every byte that was being pushed.

- **Work that only one write can do is shared out.** Each keeps its whole allowance, so no result changes. For a conversion it reserves a part in proportion to its bytes, and those that could fill the record reserve the whole together.
- **A removal reserves a sixteenth** of what it is allowed for the bytes in flight, as a script does. To reserve nothing was rejected: a removal that is too much work removes nothing, so thousands could each try.
- **A slot is shared by the likely work,** and not by the price of a record full of one-byte members.

The price is that a user who sets out to can have 3 to 16 windows of work in flight by these commands. Scripts allowed 16 already, and the debt is paid afterwards.
That proved too much for removals, which [no longer keep their whole allowance](runs/testing-collections-and-memory.md#what-broke).

`perch dev`, with `valkey-benchmark` at a node 190 ms from a commit. Three runs each, in turn:

| requests a second | before | after | offered |
|---|---|---|---|
| `HINCRBY`, one hash of ten fields | 2,592; `TRYAGAIN`; 2,562 | 7,975; 7,106; 7,973 | 8,400 |
| `ZINCRBY`, one set of a hundred | 2,294; `TRYAGAIN`; 2,251 | 6,353; 6,689; 7,984 | 8,400 |
| `LPUSH` of 200 bytes and `RPOP` of ten | 682; `TRYAGAIN`; 673 | 1,920; 1,800; 2,074 | 2,100 |

The median fell from 520 to 620 ms to 190 to 220.

## What the other changes gain
All ran on four cores of a Xeon in a virtual machine with a load of 55 to 150, where differences under 20% are noise. No quiet machine was used. "Before" is f6cb88f17 with only these changes taken out.

| change | measure | before | after |
|---|---|---|---|
| A slot stores each page once (level 4), and pages are searched by words | a queue of 300,000, 128 in a slot: the applier, ns | 3,823; 4,533; 5,376 | 2,779; 2,461; 4,142 |
| | the same, 4 in a slot | 6,052; 5,111; 6,557 | 3,760; 3,302; 4,671 |
| | `ZADD` in 1,000, 128 in a slot | 7,179; 4,570; 6,130 | 3,891; 3,257; 4,651 |
| | `ZADD` in 300,000 | 9,719; 8,912; 12,552 | 10,834; 8,040; 10,137 |
| The search by words alone, and no map for a command's first 32 pages | `HGET` in 1,000, ns | 1,050; 741; 748 | 661; 628; 907 |
| A set's records are sorted runs, and no B-tree | `BenchmarkLifetimes`, three million keys, ns | 3,355; 4,200 | 972; 1,051 |
| | its garbage, bytes a write | 3,840 | 540 |

`BenchmarkCollectionWrites` and `BenchmarkCollectionReads` in `apply` have three sizes, and uneven members. Not timed apart: a large value is overwritten in its old pieces, a connection's large buffers are used again,
scripts, transactions and rehearsals allocate less, and short strings go from RESP3 to RESP2 in one copy.

## Together
One node, µs of its processor time for a request, three runs in turn. Its folder was in memory, so syncs cost nothing.

| | before | after | ratio to Valkey, after |
|---|---|---|---|
| `LPUSH` and `RPOP` | 19.1, 13.6, 14.4 | 9.5, 10.5, 11.5 | 0.12 to 0.14 |
| `MULTI` with `SET` and `INCR` | 21.9, 19.5, 18.8 | 13.0, 12.8, 14.2 | 0.21 to 0.22 |
| `SET` with a lifetime | 15.8, 12.0, 13.1 | 9.4, 10.9, 9.8 | 0.21 to 0.23 |
| `HINCRBY` on one hash | 17.1, 14.7, 13.1 | 8.5, 8.1, 9.5 | |
| `ZINCRBY` on one set of a hundred | 25.2, 23.0, 24.0 | 20.9, 21.3, 19.2 | |
| `LPUSH` and `LTRIM` in a transaction | 19.2, 15.8, 11.6 | 12.8, 13.0, 19.0 | |
| `HSET` in ten | 9.6, 11.6, 10.8 | 6.6, 11.5, 11.2 | 0.16 to 0.25 |
| `HSET` in 300,000 | 16.3, 10.7, 11.2 | 11.7, 10.4, 12.4 | 0.16 to 0.20 |
| `ZADD` in 300,000 | 34.8, 27.9, 27.4 | 29.0, 30.8, 30.7 | 0.14 to 0.19 |
| `SCAN` of 1,000 | 729, 448, 583 | 519, 511, 672 | 0.21 to 0.27 |
| `SET` of 1 MB | 8,816; 10,170; 7,929 | 11,500; 7,769; 7,530 | 0.08 to 0.12 |
| a plain `SET`, which did not change | 6.5, 4.9, 6.2 | 4.6, 5.4, 5.0 | 0.35 to 0.45 |

From `LTRIM` down, no gain shows. Reads of large collections gained 10 to 20% in their best runs, which is within the noise.

## What failed
- *Smaller items in the B-tree, with the key's start in each.* The guess was that comparisons missed the cache. With 4, 8 or 16 as the degree, it took 2.6 to 7.2 µs against 2.0 to 6.3.
  Each save freezes the tree, so the next copies a node for nearly each deleted deadline. Runs are never copied, but for merges.
- *Saving pages once* did less than the profile promised for a large sorted set. Its leaves differ from write to write, and their cost is misses of the cache.

## What stands in the way

| case | why |
|---|---|
| collections of 2 to 4 KB, and `ZADD` in a large set | A user's debt is repaid at a fixed rate, which allows 80,000 such small writes a second. The applier then has time to spare, and the loop starts a few writes in each round, each estimated twice. Prices are part of the log's format. To start waiting writes in larger groups was not tried. |
| ranges, and pops with a count | The loop rehearses each, which was a fifth of a node's time for a capped list. One node can have about 500 pairs of a push and such a pop in flight on one key, and 1,000 to 1,800 with a removal by range. |
| `SCAN` | Pebble's iterator takes a quarter, the barrier and its wake-ups a third, and the layers around each key a seventh. A lease could replace the barrier only while no write is in flight, so that was not built. |
| `SET` of 1 MB | Copies are 28%, and fresh pages about 25%. Over half of all is Pebble's, which takes the value three times: for the log, the stream and the state. Values would have to lie in files of their own. |
| a script's loop | The closures take half. Most of the rest is the hand-over of a long read, and its reply. |
