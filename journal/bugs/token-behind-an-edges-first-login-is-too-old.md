# A `ONCE` write behind an edge's first `AUTH` gets `UNKNOWN too old`

Status: open.

Found by the edge's author, and later shown on real processes.

**How it shows.** The nodes want a password, and nobody has logged in since the edge started. A client sends `AUTH` and `ONCE token …` without waiting in between. In a cluster that is over 150 s old, the write gets `UNKNOWN too old`, and has no effect.

**Cause.** A token without `TICK` is dated by a tick that the edge knew before it arrived (R16). The edge knows none until a login has succeeded. One that was given `--user` logs in at its start.

**What was considered.** To use the first tick that it learns would let a copy that had waited in a frozen edge run twice. It could count back from that tick by its own clock, but would have to know how long the connection was in the listen queue. That changes a rule of safety, and was not built.

**Test.** `edge.TestATokenBehindAnEdgesFirstLoginIsYoung` is expected to fail.
