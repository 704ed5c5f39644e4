# Testing the applier's shortcuts

**No answer was wrong, and no two nodes differed.** These are the changes of [what a node's commands cost](../node-costs.md), on real processes.

## Under faults
Seven runs of 40 to 50 s had nodes killed and paused. Two were beside a24aee12 at level 3, and one rose to level 4 under load.
Three had two readers with halves, one of them under the race detector. One had 250 MB of data and 256 MiB of memory.

| load | count | checked |
|---|---|---|
| pipelines of quick scripts, some of which run long, between plain pushes | 188,000 writes, 16,000 repeats | A connection's order; each push is where its reply said, at every node; none ran twice, or after a refusal. |
| changes to a large hash that leave its head alone | 1,589 | `WATCH` at any node fails; the value, length and deadline there; long and short runs of one read-only script |
| pipelined `GET`s of 270 to 430 kB, overwritten with and without a deadline, at times to a slow reader | 75,000 | every byte, and that none is stale |

- One session sent 128,722 `INCR`s out of order, with jumps of about the filter's span, and 130,097 repeats. Each ran once, through restarts of one node and of all, and two emptied disks.
- Beside a24aee12, 300 quick scripts took 3 slots from the new build and 300 from the old.
- 200 runs of a quick script that suddenly never ends held up another client's write for 109 ms. At a24aee12 that was 372 ms. Each was run once.

Not tried: edges and client caches, TLS, users, distance, voters with shares, replies beyond the memory for tokens, and deadlines that pass meanwhile.
The checks read the keys, and did not wait for an audit. Deferrals were provoked but not counted.

## The mutant that survived
`disk/log_is_synced` takes the sync from the log's write. Its test cut the power of three processes three times, and 7 of 19 first cuts lost nothing.
By reading, another sync may come between the last reply and a process's cut: the state's, twice a second, or the log's when its buffer fills.

- *A larger buffer* left 2 of 10 first cuts harmless, so the buffer is not the only cause.
- *Only ten writes* lost the cluster's founding too. The nodes then rightly refused to serve, which is not the failure that the mutant names.

The mutant now has `store.TestASavedEntryOutlastsAPowerCutThatComesAtOnce`, whose store runs no chores. That failed 200 times of 200 without the sync, and passed as often with it.
The tests in `lab/powercut` are unchanged, and no mutant uses them now.
