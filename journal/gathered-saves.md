# Gathered saves

At high rates the store copies saves into a set in memory, sorts it, and has Pebble ingest it as files. That takes about a third of the processor time and the bytes.

## The problem

Each change went to the state's write-ahead log, into a skip list, and into a small flushed file. One goroutine did the first two, and reached 330,000 to 440,000 writes a second. The aim is a million.

## Measurements

`BenchmarkSaveState` offers a million overwrites a second: uniform keys of 21 bytes, values of 33 to 96, and 100 bytes of stream for each, in one record for 250. It had four cores of a busy machine. Each figure is one run, and repeats differed by up to 10%. They include compactions and the benchmark's own work.

| keys | writes | direct: µs, bytes, writes a second | gathered |
|---|---|---|---|
| 100,000 | 20 million | 3.5, 330, 396,000 | 0.65, 108, 969,000 |
| 10 million | 20 million | 5.3, 623, 436,000 | 1.3 to 1.4, 209 to 225, 967,000 |
| 50 million | 60 million | 6.0, 671, 327,000 | 1.9, 282, 987,000 |

**Those runs leave compactions undone, so they flatter both ways.** With 10 million keys and 60 million writes:

| compactions at once | µs | bytes | depth of the first level | on disk, for 2 GB that is live |
|---|---|---|---|---|
| one, as on four cores | 1.8 | 263 | 22 | 9.2 GiB |
| two, as on eight | 2.1 | 319 | 14 | 3.3 GiB |

So 2.1 µs is the figure to plan by, and one compaction at a time does not sustain a million. A run of 100 million writes with one, on cores shared with tests, had not ended after 190 s. The run of 60 million spent some 35 s more outside its timed part than the other, probably in closing, which waits for a running compaction. Nothing over 50 million keys was run. An earlier trial, scaled down, gave 4.1 to 4.9 µs for data of 100 sets, and 20 to 25 µs for 4,000 sets of 300-byte records. Separating values from keys saved nothing there.

Each change by itself, with 10 million keys and 20 million writes:

| change | µs | kept |
|---|---|---|
| sets of 256 MiB, with a radix sort on words of seven bytes | 1.50 to 1.58 | yes |
| `slices.SortFunc` on the keys instead | 3.36 | no: each comparison misses the cache twice |
| touching 32 changes before writing them | 1.29 to 1.40 | yes |
| huge pages for the sets | 1.38, and 1.35 with the touching | no: it adds nothing to that |
| blocks by rows, not columns | 1.32, with more bytes | no: what it does to reads was not measured |
| no compression | 1.54 | no |
| sets of 64 MiB | 1.82, at a depth of 29 | on nodes of about 6 GiB |
| sets of 512 MiB | 1.10 | no: a start after a crash would redo twice as much |
| a base level four times as large | 1.32, but 2.04 against 1.86 with 50 million keys | no |

In the first profile, sorting took 0.1 µs a write. Nearly all the rest was Pebble's writer of tables and its compactions.

## The log stays in Pebble

`BenchmarkSaveLog`, with 100 bytes a write and at most one sync a millisecond:

| writes a second | µs | bytes | p99 of a sync |
|---|---|---|---|
| 275,000 | 0.92 | 198 | 9 to 10 ms |
| a million | 0.53 | 198 | 12 ms |

Entries of 25 and of 250 writes cost the same. An earlier trial of a plain file took 0.2 µs, which does not repay new checks for damage.

## Where the first design was changed

**It had a waiting scan or deadline cut the set short, at most every 200 ms.** One follower of the stream, or steady expiry, would then have kept every set small. And they would have been 200 ms late. So a set keeps its records in order ([at first in a B-tree](collection-costs.md)), and scans merge it with the disk. Only a scan of keys, an audit, a snapshot or a backup cuts a set short. A small set goes through the write buffer, already sorted, so that needs no limit. Under 250,000 writes a second, a blocked `XREAD` took at most 40 ms, a `SCAN` 170 ms, and a key ended at most 280 ms late.

**It left lost sets to the protocol.** A restart would have held millions of entries in memory, and after a power cut everywhere it would have sent them between regions. Now each sync of the log notes the latest checkpoint, and a start redoes the slots up to it, 1 MiB at a time. The protocol sees a recent checkpoint, as before. At first only gathered checkpoints were noted. The test of crashes then found a start that trailed by a direct save, so all unsynced ones are noted now.

A killed node with full-sized sets served again after 7 to 8 s on a busy machine, and after about 4 s when it had little to redo. Redo does not use the loaders, so it will be slower where data exceeds memory. That was not measured.

## Mistakes

- A node too small to gather has sets of no bytes, and a save without changes fitted one. The node stopped on the failed `mmap`.
- The first test that a scan keeps its set's memory relied on a race, and its mutant sometimes lived.
