# An import with `--mirror` deleted what its source evicted

Status: fixed.

Found by the review that listed the bugs of 09ef4bda.

**How it showed.** The source began to evict once the deleting had begun. The command deleted about 3,280 of the 5,000 keys that it had just copied, and exited 0.

**Cause.** It asked once whether the source was whole, and then asked about each page of keys and deleted it.

**Fix.** It lists all keys to delete in a temporary file, asks again whether the source is whole, and only then deletes. A source is not whole either if its statistics were reset, or if they count another `FLUSHALL`, `FLUSHDB`, `SWAPDB` or `REPLICAOF` since the copy began.

**Not chosen.** To ask behind each page needs no file, but a run that fails has then deleted a part.

**Test.** `compat.TestAMirrorDeletesNothingIfItsSourceLosesKeysDuringTheSearch`.

**Cost.** `$TMPDIR` needs room for the names. A flush of another database fails the run too. A source that hides its `commandstats` can still be flushed unnoticed.
