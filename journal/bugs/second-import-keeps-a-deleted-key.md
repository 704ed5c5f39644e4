# A second import kept a key that the source had deleted

Status: fixed.

Found by a review of the manual, which admitted it. It showed on real processes.

**How it showed.** `perch import --from` copied a ban. The source lifted it, and the import ran again and succeeded. Perch still had the ban.

**Cause.** An import writes what the source has, and nothing marks a key as imported.

**Fix.** A copy ends with a search for the keys that only Perch has (`movein/extra.go`). If there are any, it names them and fails. `--mirror` deletes them, and `--merge` skips the search.

We had thought that a fix needed a mark on each imported key, which every write would clear, under a new feature level. That is true only if the command must decide by itself. The operator knows whether Perch has keys of its own.

| trap | what the search does |
|---|---|
| A copy ends a little after its original, so a store of sessions always seems to lack some keys. | It waits for a key that has at most 5 s left, and does not count it. |
| Another master of a Redis Cluster has the key, or the source's user may not read it. | Only the source's own word that it lacks a key counts. |
| The source has restarted empty, or is a replica, or has evicted keys. | `--mirror` deletes nothing if the source is empty, or the copy has failed for any reason. At first `--partial` excused the other two, and a second tester had it delete live keys that a stale replica lacked. |
| A slow `--mirror` could delete what a later import has written. | It deletes under the copy's fence. |
| The user may scan only some prefixes. | It searches those that the user may write. A prefix with a bracket could not be scanned, until nodes counted escaped bytes towards a pattern's prefix. |
| A cursor dies with its node. | It starts over at the next node, for a minute. |

**Tests.** `compat.TestASecondImportIsNoSuccessWhileItKeepsADeletedKey`, and the others in its file. It replaces a test that was expected to fail, and that demanded the deletion with no flag.

**Cost.** One scan of Perch, and one more question to the source for each key. On three nodes of a busy machine, 500,000 keys took 9.7 to 10.3 s, against 6.8 to 9.1 s before, and 1,000 keys took 0.07 s either way. An import into a cluster with other data needs `--merge`.
