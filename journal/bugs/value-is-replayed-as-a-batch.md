# After a crash, a user's old value could be replayed as a write to any key

Status: fixed.

Suspected by the developers, and shown by a tester of the store, on real processes.

**How it showed.** A user who might write only `game:*` stored 50 crafted values of 1 MB. After about one `kill -9` in seven, `ban:1` was gone, with no warning. Among three voters, one then answered nil and two "yes".
Another value made a good folder count as damaged. It showed in six runs of six, also at 5f1066c. A clean stop did no harm.

**Cause.** Pebble writes a new write-ahead log over an old one. A crash leaves no sign of where the new contents end, so the next start reads on into the old ones, in the middle of a value.
Pebble stops at a chunk with another file's number, but its oldest kind of chunk has no number, and it still accepts that. Such chunks in a value were replayed as a batch, in the state or in the log.

**Fix.** No write-ahead file is reused (`freshCleaner` in `store/wal.go`), so nothing follows the true end.

**Test.** `store.TestNoCrashReplaysAUsersOldValueAsABatch` fails without the fix, for both databases, and has a mutant. The tester's script then showed no harm in 60 kills of a sole voter, and 25 among three.

**Cost.** Each sync of the log now also saves the file's length. [Three runs against 580e070](../runs/cost-of-the-fixes.md#with-no-write-ahead-file-reused) showed no change in write p99 on `kestrel`, at up to 25,000 writes a second. A disk that is slow to save metadata may show one.

**A fault of the first fix.** It removed the old file when Pebble asked to reuse it, and the node panicked if that failed. A second tester found that. Pebble now deletes the file after its flush, and only logs a failure.

**What the fix does not reach.** A file that an earlier release reused still has its old contents. So stop a node cleanly to upgrade it: the first start after a crash of that release has the same risk as any of its own.

**Not chosen.** Zeroing a file before its reuse would keep syncs cheap, but would hold up the log while up to 64 MiB are written. Accepting only the newer chunks is not enough, since a user can guess a file's number.
