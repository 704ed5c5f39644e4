# An import took one shard of a Redis Cluster for the whole

Status: fixed.

Found by a test of the import by someone who did not write it.

**How it showed.** The source's user could not run `INFO`. Perch got 1,002 of 3,000 keys with no warning, and `--compare` said that all were the same.

**Cause.** The error of `INFO` was dropped, and an empty reply meant that nothing was left out. Even with a warning, the status was 0.

**Fix.** `movein/leftout.go` lists what is missing when the run ends: other shards (also by the `mode` in `HELLO`), other databases, lifetimes of fields, keys evicted meanwhile, a replica's broken link, and that it could not check. Any of these makes a copy or a comparison fail, after it has done what it can. Other databases are named but no failure if the address names its own, since that is how one is chosen. `--partial` accepts the rest.

**Cost.** A script that copies a shard, or may not run `INFO`, now needs `--partial`. One that means only database 0 of several needs `/0`.

**Tests.** `compat.TestAnImportThatMayHaveLeftDataOutIsNoSuccess` and `movein.TestWhatIsLeftOutIsNamed`.
