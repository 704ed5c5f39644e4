# A queued write sees a key after TIME has passed its deadline

Status: open.

Found by looking for the mistake behind [the same bug of reads](queued-read-shows-a-key-past-its-deadline.md) elsewhere.

**How it shows.** `SET other 1`, `TIME` and `GETDEL k` arrive together, just before the deadline of `k`. `TIME` is past that deadline, and `GETDEL` returns the value.

**Cause.** A write is dated on arrival, and starts before a `TIME` ahead of it is answered. So does a read between two writes, or one that goes through the log together with other far reads. A read under `ONCE` keeps its date in the log too.

**Test.** `server.TestAQueuedWriteGoesByTheTimeThatItsConnectionWasTold` is expected to fail.

**What is left.** No fix has been tried. To hold the write until `TIME` is answered would cost it a round trip. `TIME` could tell the time of its own arrival, but that would be seconds old behind a blocking read.
