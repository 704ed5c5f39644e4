# A voter that moved back to a former address was never reached

Status: fixed.

Found by a tester of the operator's tools, on real processes.

**How it showed.** A voter was removed, and added again elsewhere. Later the majority stopped, and that voter's folder was started at its first address, with the right cluster file on every node.
All three voters ran with their data, and nothing served. With one voter gone, `perch recover` failed too. Nothing was lost.

**Cause.** It was a fault of [the fix for an old file](bug-old-address-stops-majority.md). A node ignores an address in its file that the log has dropped, and only a majority can give the log another.

**Fix.** A node dials the file's address while a caller under that name says that it listens there. It does not once a caller or the file has agreed with the log in this run, since the log is then newer than the file (`reconcile` in `internal/transport`).

**Test.** `transport.TestANameThatMovesBackIsReachedAtItsFormerAddress`, with a mutant for each half.

**Cost.** Suppose that a removed process still runs, and a node starts with an old file while the present member is down. That node dials the leftover until the member calls. The leftover counts as an old disk.
A node whose files lead through proxies may say that it listens at another address than its peers' files have. It then needs an address that its name never had.
A node whose saved state is from before the first move may have to be restarted once more.

**An attempt that failed.** At first any open connection from the former address counted, even one from before the log dropped it. `TestANameThatIsAddedAgainIsReachedAtItsNewAddress` then failed in a third of its runs. Going by callers alone, it still failed once in 300.
