# A `ONCE` write behind an edge's first `AUTH` got `UNKNOWN too old`

Status: fixed.

Found by the edge's author, and later shown on real processes.

**How it shows.** The nodes want a password, and nobody has logged in since the edge started. A client sends `AUTH` and `ONCE token …` without waiting in between. In a cluster that is over 150 s old, the write gets `UNKNOWN too old`, and has no effect.

**Cause.** A token without `TICK` is dated by a tick that the edge knew before it arrived (R16). The edge knows none until a login has succeeded. One that was given `--user` logs in at its start.

**Fix.** The edge notes when it last saw its listen queue empty, by the clock that runs through a pause. No connection is older than that. From the first tick that it learns, it counts back as many as can have passed since then (`once.Rule.CountBack`).
A connection that had waited for over 10 s before its login, or was in the queue before the edge first looked, still gets the error.

**Rejected.** To use the first tick as it is would let a copy that had waited in a frozen edge run twice.

**Test.** `edge.TestATokenBehindAnEdgesFirstLoginIsYoung`, and `once.TestCountingBackNeverGivesATickThatCameLater`.
