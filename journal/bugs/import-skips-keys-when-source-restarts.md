# An import skipped keys, and reported success, when its source restarted

Status: fixed.

Found by a test of the import by someone who did not write it.

**How it showed.** After a quick restart of Redis from its dump, Perch lacked up to 9,483 of 40,000 keys.

**Cause.** go-redis reconnected silently, and the import gave its old cursor to a process with another hash seed.

**Fix.** All reads go through `Server.exec`, which ends each pipeline with `INFO server`, and fails if the `run_id` has changed. That covers the scans of collections, `--compare`, and a failover behind a proxy that keeps the connection. Where `INFO` is refused, and for Perch's side of a comparison, a new connection or a new `CLIENT ID` counts as a new process.

What this rests on was checked. In the source of go-redis 9.24, `generalProcessPipelineFrom` sends a whole pipeline again on one connection, and `OnConnect` runs for each new one. Both servers' pages on `INFO` describe `run_id`. The tests see it change at a restart of Redis 7.0 and Valkey 9.

**Cost.** One more command in each round trip. The import fails, and does not start again by itself: the new process may have older data, which the operator should judge.

**Tests.** `compat.TestAnImportGivesNoCursorToAnotherProcess` and `compat.TestMovingInUnderFaults`.
