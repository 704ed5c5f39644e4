# A second reading of the changed tests and the shorter manual

A reviewer who wrote none of it read the tests that changed after dd46bdd5, and the manual beside its form at that commit.

## Tests

| test | verdict |
|---|---|
| `TestR11BareMajorityOnNarrowLinksSettles` | **It had become weaker.** It let the slow voter step aside and then mended the disk, so nothing showed that this voter's clients were answered. It now demands a read at all three before that. In 12 seeds of 12, each read succeeded at its first try. |
| `TestANodeCatchesUpFromAnotherThanTheLeader`, and the two tests of narrow links | Stricter. Each only gained a limit, or lost an allowance. |
| `TestCanStopSaysWhatStandsInTheWay` | As strict. It has the same cases, by way of the call that the command now uses. |
| `TestAnUndoKeepsWhatWasWrittenSince` | Stricter. All earlier cases run with the log and without it, and nine are new. |
| `TestADamagedCopyIsNotPutBack` | It lost the case of a copy from an earlier release's run. No such release opens a folder with copies now, and another test holds that copies wait for level 4. |

[The adaptations of the outside scripts](testing-demonstrations-19.md#adaptations) change no limit or verdict. Two could have become quiet for the wrong reason, so they ran again with a check of their set-up, and stayed quiet:
the import is interrupted while it reads the list, and the keys for `INFO keyspace` exceed a node of 256 MiB.
Two scripts that restore to a time pass by a refusal, for doubt of the clocks. They show that nothing wrong is restored, and not that the restore works.

## The manual

| it promised too much | now |
|---|---|
| An edge answers every pipeline that has written in time. | It names the late blocking command and the slow reader, and says that a started write may get `UNKNOWN`. |
| Promise 5 holds under its conditions. | It says again that known cases break it. |
| An edge uses no node that lacks writes which it knows of. | A node in use may lag by seconds, and an old side can overtake the edge's position. |
| `UNKNOWN` comes within 4 s. A pop is put back within 2 minutes. A lost watch always stops a transaction on its keys. | Each has its limit again. The last one's, of 4 MiB for a user, had never been stated. |
| A backup with shares needs any one keeper of each key. An import's success covers all keys. | It needs one of two chosen keepers. It covers the prefixes that its user may write. |
| Password proofs protect every user. | A password with an old hash is still sent. |

Lost steps came back too, such as that a node does not start without its S3 keys. The changelog now says what waits for `perch upgrade`. Its refusals were tried on a node that 0.10 had formed, and its other rows come from the code and the earlier changelog.

The README's comparison agrees with [etcd's guarantees](https://etcd.io/docs/v3.6/learning/api_guarantees/), [CockroachDB's global tables](https://www.cockroachlabs.com/docs/v26.3/global-tables) and [Valkey's specification](https://valkey.io/topics/cluster-spec).

The manual links to the details of commands, the protocol and benchmarks. The first still gave the advice of 0.10 for watched transactions, and is mended. The other seven pages of details were not checked.

## The last fixes

Another reader took these. Only the first was tried on a real node.

| change | verdict |
|---|---|
| Two arenas for malloc (6edab3c7) | No slower, within the noise of a busy machine. One node of 256 MiB held 600 MB, in files that the kernel had cached. In three runs each, in turn, it served 170,000 to 296,000 `GET`s a second, against 170,000 to 200,000 before. 32 clients got 2,390 to 2,990 `SCAN`s a second, against 1,830 to 2,990. The test passed 200 runs of 200, and as many with the race detector. Without the change all 400 failed, with 67 arenas or more against a limit of 6. |
| Estimates of removals (1ababeec) | **The test had become weaker in one point.** It no longer held a removal's cost to 16 times what it reserved, since the account is charged whatever is left. That limit is back, for the elements that it had. Otherwise it is stricter. |
| `perch bench` waits for its last writes (a64711d3) | It excuses nothing. An earlier run's value has a new message and still counts as wrong, and answers during the wait are judged. |
| The collector's room (be82191f), wide reads (ee33c5be) | No fault found. A write of too many keys is still refused. |
| Sentinel's clients at a cut-off node (a7ab8ec7, f966c218) | They only close connections or refuse writes, so no answer can be wrong. A healthy node whose own seat stayed vacant for 4 s would send its readers away too. That was not tried. |
