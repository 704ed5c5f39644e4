# Tests that were eased after c49dba51

[These changes](testing-c49dba51.md#second-readings-of-changed-tests) were read again by someone who had made none of them.

## Made strict again

| what was eased | now |
|---|---|
| `R14/start_is_remembered` removed two guards. | It removes one, and a witness then speaks before its disk knows of the start. The pair stays under another name, since only that shows a loss. |
| `removed/restart_heeds_a_claim` did. | It removes one. Its scenario runs with and without proofs, since a node whose key was replaced can check none. |
| `R21/only_members_spread_a_stop` did. | Each guard has a mutant. One is for a name that was never a member, and one for a removed name. |
| `R21/archive_shows_a_lack` and `R21/archive_is_saved` did. | Each removes one. In their new scenario the old side shuts the cluster out, so only its signature stops it. |
| Two scenarios of old sides that changed their members withheld proofs. | They run both ways. With proofs the old side must stop, which may come before a voter can warn of it. Either way the voters must serve their own data. |
| `TestSalvageNamesNoSideThatWasOverruled` withheld proofs from two nodes. | It withholds none. Those two may stop, and the cluster must keep its writes. |
| `TestUnsavedChangesOutliveEviction` waited for the catalog. | Its bound on memory raced with the catalog's goroutine, so it still waits. A second test checks the answers under the old workload. |
| `TestANodeTakesALargePipelineBeforeItsClientReads` had 20 s. | It sends twice the old load, and waits out a standoff, so that stays. No single write may wait 5 s, nor may the replies. |
| Two tests of backups without receipts expected a choice of positions. | That is right, since their dates are unmeasured. Both also restore to a time again, half a second earlier. |
| `random-9` was expected to fail. | [Fixed](../bugs/lopsided-links-delay-replies.md), at the old limit. |

## Left as they are

- `TestWritersThatOutrunExpiryAreSlowed` stays out of `-short`. With that flag it passed, but took 7.3 GiB and 200 s of CPU. CI runs it unchanged.
- The `readme` lane has eight cores. Its command, its parallelism and every limit are the same. But CI no longer shows that the command passes on four cores, and the failure of `TestGoClient` there is not traced.

## A lead

We put 24 MB of unsaved values into a store with 16 MiB of memory, saved them, wrote them again, and waited for the catalog. In four of ten runs the table was still over 16 MiB after a minute of rewriting 100 keys.
We did not trace that, and no test shows it.
