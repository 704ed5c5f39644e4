# Keeping the hot set

Once the table has been full, a new key is on probation. It stays only if it misses again soon after it has left. `table/probation.go` has the design.

## The problem

The table evicted by a clock alone. A client that read every key once turned it over, and so did writes that fall evenly.

## Measurements

A table of 32 MiB, with room for a tenth of 3 million keys. These are the shares of reads that hit, in percent.

| | Zipf 0.6: clock | probation | Zipf 0.99: clock | probation |
|---|---|---|---|---|
| steady | 25.3 | 31.5 | 76.8 | 80.1 |
| the 100,000 reads after a scan of all keys | 11.2 | 33.4 | 55.2 | 74.7 |
| the 100,000 after all popular keys change | 7.5 | 5.1 | 54.4 | 52.8 |
| the next 100,000 | 15.5 | 7.8 | 64.1 | 57.6 |
| the next 300,000 | 23.7 | 12.1 | 69.9 | 63.3 |
| the next 500,000 | 25.4 | 18.4 | 75.1 | 68.4 |
| the next million | 25.2 | 25.6 | 77.1 | 73.1 |

**Probation follows a move about four times as slowly.** The hottest keys hit at once, but the long tail must miss twice, and needs about five times as many reads as the table has entries. That is seconds for a small node under load, and minutes or more for a large one. We chose it since scans and even writes are daily events, and a change of every popular key is not. No policy could beat 40% at Zipf 0.6.

## What failed

- **Counting reads during probation**, as S3-FIFO does, was not built. A fetched key is always read once more, and a record has no spare bit to tell that read from a second.
- **One line for fetched and written keys.** Unsaved writes are pinned, and on a small node they could fill the line, and leave a fetched key no time.
- **One place for each ghost** lets two keys that are read in turn wipe out each other's. Places now have eight. That raised the survivors of a scan only from 72% to 75%. The rest were hot keys that were still in the line, since nothing else had moved it on.
