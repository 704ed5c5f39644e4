# The write path and bulk loading

The aims: 100,000 writes a second on five nodes, and 200 million keys loaded in 15 minutes, which is 222,000 a second.
All figures are from 32-core AMD EPYC virtual machines, with five nodes and the `kestrel` delays on one machine. Profiles
are from one that was busy with other work, so only their CPU time means anything. "Quiet" marks one that ran nothing else.

## The loop waits for memory
At 60,000 writes a second the protocol's loop was 67% busy: 11 µs a write. The guess was allocation, and that was only a
seventh of it. Most was cache misses, at about 0.4 µs each on this machine. A write is handled at receipt, when chosen and when
released, tens of milliseconds apart, and each time its marks, its place in three Go maps and its record in the table have left the cache.

| change | what it removed from a 5 s profile of the leader (loop: 3.3 s, allocation: 1,478 MB) |
|---|---|
| `flat.Map` for the marks, the tracker and the pins: one miss a look, not three | Go's maps took 0.62 s |
| fetching the memory of 48 keys together before each step (`replica/warm.go`) | table look-ups 0.34 s, the gate's words 0.24 s; the fetching costs 0.17 s |
| the log in pages, and saves sized like the last one | regrowing slices took 0.34 s, some of it in single pauses |
| one copy of a batch for all peers, and reused room for encoding | 410 MB of garbage |

Afterwards a follower's loop took 1.6 s, or 5.3 µs a write, and allocated 912 MB. That compares a follower with a leader, as the lead
had moved; the leader does the same work and also hands out slots. The rest is spread thin: 0.34 s in the table, where a value that
changes size moves another record, and no other part above 0.2 s.

## The state no longer delays a vote
A save used to apply its mutations before it reported the log synced. At 60,000 writes a second that was 1.6 s of work in
every 5, against 0.3 s for the log, in lumps every 20 ms. The two are now stages with a goroutine each. Only the first checkpoint
of a run is waited for, because no log can replay the founding of a cluster.

Mutations go to Pebble one space at a time, so that stream entries follow each other and its skip list finds their place at once. Files
end where a space ends, so that stream entries and sorted imports are not rewritten together with other keys: in profiles of a load,
compactions went from 1.7 s in 6 to under 0.2 s.

## One connection carried only 4,096 writes
With the loop mended, 100,000 writes a second still failed, with even `PING` taking seconds in the far regions. A connection
was not read while 4,096 commands waited, and 20,000 writes a second over 270 ms are 5,400. No profile showed it, as nothing was busy.
The bound is now 16,384.

## Loading: a window that follows the delay
The first loader kept 64 commands of 256 KiB in flight. On a busy machine that cost every node its lease several times in 12 s.
Smaller commands and a window that shrinks when latency rises (`bulk/window.go`) ended that: no lapse in 48 s on the same machine.

- **Writing sorted files on every node** would be faster, but needs a second way for data to reach a replica, outside the log, with its own
  rules for release. It was not built, as the log is fast enough.
- **A target of 15 ms, and cuts of up to 30% a round trip**, gave way at every hiccup and left the loop 40% busy. On a quiet machine it was no
  faster than the first loader: 8 million keys in 29.2 / 29.8 / 33.8 s against 29.2 / 31.0 / 34.9 s.
- **20 ms was no better**: 6 million keys at 177,000 / 182,000 / 217,000 a second, and 193,000 / 199,000 / 237,000 with the folders in memory, so the
  disk was not the limit. A busy loop makes long rounds, and a write waits for one at each of four steps, so latency rises well before
  anything is full. Rounds are now half as long, and the target is 30 ms and a flag. With that, 8 million keys took
  26.2 / 26.9 / 30.9 s with no lapse, against 30.5 / 31.7 / 35.4 s for the first version, which lost its ballot in two of those runs.

## What 200 million keys showed
The stream, trimmed to 1 GiB, took 3.1 GiB. Giving it files of its own had a price: nothing new is written where it is trimmed, so nothing
carried the deletions down to the last level. The store now compacts the trimmed range after every 256 MiB (`store/reclaim.go`).

With data twice `--memory 1GiB`, a read cost 120 µs of CPU, where the store's benchmark had said 9. A sorted load had left 5,900 small
files, Pebble kept 1,000 open, and their filters did not fit in its cache. Keeping them open, with a larger cache, made it 41 µs on the same files.

## The collector is not what delays reads
At 100,000 writes a second, `GOGC=2000` cut collections from about 14 in a run to 2. Uncontended read p99 was 5.7 / 7.7 / 9.3 ms, against
6.2 / 7.6 / 18.2 (the first with folders in memory, the second on disk). In every run `PING` was as slow, and the generator itself was
over 3 ms late: five nodes at 3.5 cores each, the proxies and the generator fill the machine. So the setting stayed at 400, and
the target of 2 ms has to be judged on separate machines.

## The second round
After the run on 15 machines ([full-load.md](runs/full-load.md)). "Busy" figures are from one node on six cores of a machine with a load average of 15 to 40,
one run each, so they show direction only. The others are from five nodes with the `kestrel` delays on a quiet 32-core machine, three runs in turn.

### The loop's misses were mostly the page tables'
Even small structures that every write uses missed the cache. Two guesses paid. Go's heap had no huge pages, and on a virtual machine each
look-up of a page walks two sets of tables. And the loop woke on a different core after each sleep.

| busy, 100,000 writes a second, all taken by this node | the loop, µs a write |
|---|---|
| before | 8.3 |
| huge pages under the heap (`node/heap_linux.go`) | 6.4 |
| and the loop kept on one thread while 64 writes are in flight (now only if it is busy too) | 5.0 |
| and the two changes to the table below | 4.5; 5.4 without the thread |

- **Pins cost as much as writes.** Each key was listed, indexed and looked up again to unpin it. Entries are now unpinned a generation at a time,
  which touches none (`table/pins.go`). A filter of slots by hash was rejected on paper: under a lasting backlog it would pin everything.
  At first the eviction test failed: hot keys lost their second chance because the sweep counted pinned entries against it.
- **A value that changed size moved another record**, at three misses. A slab now keeps up to seven holes.
- **Reusing each write's objects** (commit e20f6b8, removed again) cut the garbage by a third and gained nothing: on quiet runs the leader's loop took 3.59 s in 8
  against 3.58. We think that fresh objects lie in the order in which they are next visited, which is worth as much as their being warm.
- **Sorting each batch of mutations** took 0.4 s in 8 from Pebble's skip list, and cost 0.3. It was not kept.

### Less work for Pebble
- **The log has one key for a run of entries**, up to 32 KiB. A new ballot that overwrites part of a run splits it. Saving the log went from 1.0 to 0.4 µs a write.
- **Eight write buffers gather before a compaction**, not two, and files are written 256 KiB at a time, not 4. On 5 million keys, compactions
  went from 8 to 2 µs a write (busy). With 200 million there are two more levels, and this was not measured.
- **One stream record for many positions** was not built. Records arrive in order, and we estimate them at under 1 µs of the 17 that a write now costs a node.

### Why loading changed the leader
The first guess was the loader's full stop every 20 s, as the ballots came about that often. It now dips instead, but five nodes on one machine
showed no ballot with the stop either. What did show one was **the disk**. Once the loop was faster, Pebble's write buffers filled, saves waited for
seconds, and the node stopped taking the log: a holder was barred, and a leader replaced. The loader saw none of it coming, because a write is
acknowledged before its state is saved, and only the origin's own disk could refuse one.

With 200 ms added to the leader's syncs, an import had it replaced in three runs of three.

A node now says in its reports that its disk is filling, while it has a write buffer to spare, and a loader trickles until none does (`bulk/brake.go`).
That left the leader and every lease alone in all three, at half the speed, which is that disk's. Having origins refuse writes instead would let one slow disk delay every client. Whether the 60 ballots had this cause is not known: BBR
([tcp.md](tcp.md)) is another suspect. A voter now logs why it suspects a leader.

### Why disks filled
We had blamed the trimmed stream. A log of compactions showed something else as well. Sorted files overlap nothing, so Pebble sees no need to move them
from the first level until 500 have gathered, which is 8 GB, or something beside them goes. It then *copies* them all in one compaction: 786 MB at once within
25 million keys. Each is now moved down alone as soon as it is flushed (`store/sink.go`). The state's size then rises smoothly, where it had swung by 1.2 GB
within 45 million keys, and the disk is written 554 bytes a key, not 655.

The rest is six copies: the log, the stream and the data, each in a write-ahead log and in a file. Dropping the state's write-ahead log would save two of them, and
lengthen every restart ([store.md](store.md)).

### Random order
The importer sorts 256 MiB at a time, once, so that no node has to. For 15 million keys in random order on one node (busy), that and the above took the import from
290,000 to 584,000 keys a second, the node's CPU from 216 to 75 s, and its writes from 15.0 to 8.7 GB. Sorting all of the input first would spare the later compactions
too, but needs the input's size again in temporary files and minutes before the first key. `sort` can do that.

### Why `ONCE` writes were refused
At 100,000 a second, runs with tokens refused up to 17% of writes, as too many were in flight. We suspected the tokens' memory bound, their index and their records. But the
bound was far off, no disk had a backlog, and in the worst runs the loops were only 50 to 60% busy. The runs are [below](#runs-on-the-way).

**Refusals went with new memory.** The worst run of each sitting was the first on its machine, whichever version it ran, and clearing memory took twice as long there.
In a run of 170 s, refusals began when the nodes outgrew the earlier runs, and ended for good when they reached the heap's limit, at 3.6 GB each. Expiry, from 150 s on, brought none.
We infer that the host is slow to supply pages that its guest has never touched. We could not watch the host.

Tokens made that five times worse than it had to be, as the heap may grow by 400% of what is live. They hold no pointers and cost the collector nothing, so they are now left out of
that sum, down to a growth of 50% (`node/memory.go`). After 80 s a node has 1.8 GB, not 3.4. The price is about one collection a second, where they had grown rarer as tokens gathered.

Two changes came first, and made a token cheaper without ending the refusals. In 8 s on each of five nodes, in the runs that kept up:

| | before (f739993) | after (65f9090) |
|---|---|---|
| looking up and adding tokens: the index is `flat.Map`s, fetched 48 tokens at a time | 0.5 to 0.8 s | 0.3 to 0.4 s |
| saving the state: one kind of record at a time, as tokens had alternated with stream entries | 3.4 to 4.0 s | 2.6 to 3.3 s |

The index takes about 48 bytes a token, where Go's map was reckoned at 32.

At 25,000 a second for 400 s on one node, both of those versions levelled off at 2.5 GB and refused nothing after the warm-up. In the second, write p99 over 50 s was at most 23 ms, both before
tokens began to expire and after. With tokens left out of the heap's growth, a run of 310 s levelled off at 1.1 GB.

## The third round: the tail at 100,000 writes a second
Five machines had a write p99 of 307 to 335 ms against a floor of 265, where one machine had 285. To have real TCP on one quiet machine, each node got a network namespace and six cores, shared with its
region's generator, and a program between TUN devices delayed packets of up to 60,000 bytes by the `kestrel` distances. Nodes logged each round and each sync of over 8 ms, with the thread's page faults.
Runs are of 15 s, with a million keys.

- **It was not TCP**, our first guess. No lane had bytes waiting for its window in any of 67 samples, and p99 was 284 or 285 ms with either size of `tcp_wmem`. Smaller packets and losses were not tried.
- **It was not the collector or the loop's usual work.** On memory that the machine had used before, a node had at most 7 long rounds in a run, or 14 with `ONCE`. The median is 274 ms: the rest above the
  floor is batching at three nodes, and up to a millisecond a hop in the emulation.
- **It was new pages.** In the first run on a machine, a node's long rounds took 1.3 to 2.5 s in 30, half of that in the kernel, with 23,000 to 35,000 faults. Every write waits for all five nodes, so
  their pauses add up. The tokens themselves took under a tenth of the loop's faults; the rest were ordinary garbage, as the heap grew and Go gave pages back. So touching the tokens' memory would not have helped.

A goroutine now faults in the heap itself, 96 MiB ahead of use (`node/memory.go`), which took the loop's faults in 12 s from about 20,000 to between 23 and 204. For the runs below, what each had used was kept occupied, so that
the next met new memory too. They ran in turn.

| with `ONCE`, worst region | before (8a33ce5) | after (0369dc1) |
|---|---|---|
| write p99, ms | over 1% refused / 373 / 368 | **302** / 294 / 292 |
| refused | 1.0% / none / none | none |
| a node's long rounds, ms in all | 470 to 1,280 | 55 to 395 |
| its long syncs, ms in all | 670 to 830 | 80 to 260 |

The syncs gained from a second change. Twice a second the state's write-ahead log was synced with megabytes unwritten, and the log's sync waited behind it. It is now written out as it grows.

The price is memory: about 100 MB a node in these runs, and 20 MB on an idle one for Go's records of the reserved addresses. Moving the tokens out of the heap was rejected on paper, as saves in flight point into them.

A second sitting, without `ONCE`, gave 309 ms before and 292 after in its first pair of runs. Then the host grew busy, and the machine waited for it for 27 to 56% of the time that it wanted to run.
The next two pairs had 23 and 4%, then 36 and 39% of writes refused. So did a run of 170 s with `ONCE` (33%), and one with the generators on cores of their own (23%). Each answer was right and no lease lapsed,
but **a node that gets half of its processor cannot carry this rate**: the loop needs half a core of these.

Those last two were run once more on a quieter host. **With `ONCE` for 165 s, none was refused and p99 was 310 ms**, at 2.7 GiB a node. Syncs took up to 144 ms there, with five nodes on one disk; we did not find which
part of the run made the tail. With 4 million keys, no `ONCE`, four cores for each node and two for its generator, a run of 12 s was not void: write p99 was 291 ms, and uncontended reads were at most 0.6 ms over `PING`'s 3.8 to 4.4.

### The tail of `PING`
With a generator on the node's cores, `PING` p99 was 5 to 7 ms, and the generator alone was 3 to 4 ms late. A trace of the kernel's scheduler showed woken threads waiting up to 5 ms behind another while other
cores were idle: that kernel packs threads onto few virtual processors. Asking it for short time slices took off about a millisecond at best, in one run, and was not kept.

### Open
- **The minute after an import** was not bad on one node with 40 million keys: write p99 over the next 90 s was 4.6 ms, and the compactions left over took about 10 s. So at 200 million the cause may be
  another, such as new pages on a machine whose memory the page cache has filled. That has not been run again.
- A sorted load's data was still rewritten once in that run, a few files at a time.

## Runs on the way
The latest are in [performance.md](runs/earlier-figures.md#writes).
```sh
GOMAXPROCS=8 perch bench --keys 14000000 --reads 50000 --writes 100000 --duration 15s --warm-up 4s --serve-arg=--memory=20GiB
```
| three runs each, in turn, on a quiet machine | before (05e99a2) | after (d86c858) |
|---|---|---|
| loading, thousand keys a second | 331 / 312 / 245 | 486 / 446 / 404 |
| of 100,000 writes a second, the share refused | 3.5 / 6.1 / 1.8% | 0.1 / 0 / 0% |
| write p99 in the worst region, in ms (target: 300) | over 1% refused | **370** / 285 / 285 |
| uncontended read p99, in ms (target: 2) | 10.9 / 7.7 / 9.5 | **4.2 / 3.9 / 4.2** |
| `PING` p99, in ms | 11.3 / 8.1 / 10.0 | 4.2 / 3.9 / 4.2 |

A node now takes 1.7 to 2.0 cores at that rate, where it took about 3.5. Write p99 meets its target in two runs of three. In the other, the leader fell a third of a second
behind as the load began, and we do not know why. **Reads miss their target here**, by exactly what a `PING` on the same connections takes, and all these runs
are void, as the generator was 1.3 ms late. With far more keys, compactions will cost more than here.

There is little slack. In a later sitting, with 4 million keys, five cores for each node, and a machine that waited 32 to 175 CPU-seconds a run for its host, write p99 was
**365 / 297 / 304 ms** and the leader took 2.1 to 2.3 cores.

**With `--once`, as the Go client sends writes**, tokens are kept for 150 s, so a node's memory grows for that long. The loop used to wait for each page that its virtual machine had
never used; those are now faulted in ahead of it. Five nodes with six cores each and real TCP between them, a million keys, runs of 15 s in turn, each on unused memory:

| 100,000 writes a second under `ONCE` | before (8a33ce5) | after (0369dc1) |
|---|---|---|
| write p99 in the worst region, in ms (target: 300) | over 1% refused / 373 / 368 | **302** / 294 / 292 |

These runs are void, as each region's generator shared its node's cores and was 4 to 5 ms late. That lateness is in the figures. Without `ONCE`, one pair
of runs gave 309 ms before and 292 now. In six more runs the host withheld a quarter to a half of the machine's time, and either version refused 4 to 39% of the writes.

On a quieter host, one run of 165 s under `ONCE`, which includes the expiry of tokens, refused none and had a p99 of **310 ms**. One run of 12 s without `ONCE`, with the generators on cores of their own, was not void:
write p99 was 291 ms, and uncontended read p99 was **4.7 ms** where `PING`'s was 4.4.

At Kestrel's 25,000 a second with `--once`, one node with `--memory 29GiB`, a million keys and no distance ran for 310 s on four cores of a busy machine (000df2d). None of
7.8 million writes failed, though the node refused 143 commands during the loading and warm-up. Its memory was level at 1.1 GB from 180 s on. Write p99 was 11 ms. The slowest write took 73 ms, in the 50 s
in which tokens began to expire, against 45 to 64 in the 50 s before and at most 32 later. The run is void, as the generator was 1.6 ms late.

On five virtual machines of 8 cores with a generator on each (39e7d73, 2 million keys, three runs of 30 s), none of 100,000 writes a second was refused. Write p99 was **329 / 307 / 335 ms**, and
uncontended read p99 **6.8 / 6.7 / 8.7 ms**, about 1 ms over `PING`'s. That was before the change above, and those reads include some that met another generator's write.
