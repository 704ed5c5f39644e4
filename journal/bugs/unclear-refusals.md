# Three refusals did not say what had happened

Status: fixed.

Found by a review of the error messages.

| how it showed | cause | it now says | test |
|---|---|---|---|
| A scan that waited 3 s for the disk got `NOLEASE context deadline exceeded`. | The server passed on Go's own error. | `NOLEASE this node's disk is too far behind…` | `server.TestAReadThatWaitsTooLongForTheDiskSaysSo` |
| At the end of a restart, a node said that "only 3 of 3 voters are running and caught up". | It had heard the majority, but acts on that only at its next tick. | "a majority of the voters has only just come back" | `sim.TestAStatusNeverSaysThatAMajorityIsTooFew` |
| An import that got Ctrl-C ended with "context canceled". | As in the first row. | "interrupted", as do the other commands | `TestAnInterruptedCommandSaysSo` in `cmd/perch` |

**Cost.** None. Only the words have changed.
