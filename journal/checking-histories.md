# Checking histories in which hundreds of operations overlap

## The problem
A linearizability search is exponential in the number of concurrent operations. Perch makes that number large: a
write is in flight for a quarter of a second, reads of its key wait for it, and a stall leaves seconds of traffic
open at once. `MGET`, `MSET` and pipelines tie keys together, so splitting by key helps little. A check that does not
finish is not a pass, so the checker has to finish on exactly the histories that faults produce.

The measure was correct random histories (`generate` in `internal/lab/history/random_test.go`), checked with their log.
"Overlap" is about how many operations begin while one write is open. All figures are from a shared 32-core machine.

## What was tried
Each row adds to the one above. Cells count unfinished checks of 3,000 operations.

| | 8 keys, overlap 100 | 8 keys, overlap 300 | 64 keys, overlap 300 |
|---|---|---|---|
| 1. Log order on each key; matching reads go first; no overwriting a value still needed | 3 of 5 | 5 of 5 | 5 of 5 |
| (1 with a token on every write, to see how much equal commands matter) | 0 of 5 | 5 of 5 | 5 of 5 |
| 2. Try only moves that bear on the next one due; equal commands take the log's turns | 0 of 5 | 1 of 5 | 0 of 5 |
| 2 again, with the default budget (300,000 states; above, 50,000) | 0 of 200 | 9 of 200 | |
| 3. When the search is hard, first deduce order from the log's versions | | 2 of 200 | |
| 4. Give versions their values from the replay; hold a version for its last possible reader | | 0 of 200 | |

Step 2 looked sufficient, and was not. `perch verify`'s own traffic, for 22 s against a stand-in that froze for 3 s in
every 7, left one of six runs unfinished after 900,000 states, and another was still searching when it was stopped.
Step 3 still failed on one saved window. The guess was that equal `DEL`s were to blame. The dead end showed otherwise:
an unanswered `INCR` could supposedly have produced any value, so no value of its counter was safe from being passed
over. After step 4 that window took 0.2 s, and 24 of 24 such runs finished.

An ordinary history of 3,000 operations takes 14 to 22 ms (`BenchmarkCheck`).

## Transactions that read several keys
At commit 2d58ac0, one simulator seed of 100,000 (61208) was unfinished: 5,857 operations, 300,000 states. The deepest
dead end was an `EXEC` of `SMEMBERS` on one set and `SISMEMBER` on another, open for 1.4 s while both were written.
Step 3 could read an `MGET`'s reply key by key, but not a transaction's, so every version seemed to fit. The search ran
past the versions that the transaction had seen, and found out only when it was due.

A transaction that only reads is now split into its steps, each with its part of the reply, and a version fits only if
every step on that key agrees. The history is linearizable: once narrowed, the search finds an order without a second
guess, and the seed takes 0.6 s instead of failing after 10 s. The budget, the workload and the faults are unchanged.

The record is 400 kB, so the regression test makes the same difficulty from random histories, with each `MGET` spelled
as a transaction (`TestAcceptsTransactionsThatReadDuringAStall`). Before the change, 2 of its 3 were unfinished.

## Why the shortcuts can be trusted
They only remove orders from Porcupine's search, so a mistake in one gives a false alarm and never a false pass. A test
compares 5,000 small histories, right and wrong, with a checker that tries every order.

## What is still out of reach
With 6 keys and an overlap of 600, 1 history of 100 is unfinished. Without the log, steps 3 and 4 have nothing to work
from, and only light contention is tested. An `EXISTS` of several keys still says nothing about any one of them.

## Explanations
Deleting operations while the check still fails can "find" a read of a value whose write was deleted. So an excerpt
keeps every write that its operations may have seen. Keeping those writes' own sources in turn gave 28 operations for
one stale read; such writes are now made unconditional, which ends the chain.
