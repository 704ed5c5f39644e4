# Discarded input counted as a connection's latest read

Status: fixed.

Found by CI, which refused 3df6f933 for it. The same tests had passed on its parent.

**How it showed.** The race detector failed `server.TestGoRedisResendsNoPipelineThatIsTooLargeForAnEdge` now and then, and the tests beside it.

**Cause.** When an edge gives up a pipeline, a second goroutine discards the rest. Those reads moved the offsets of the socket's latest read, which the receiver uses to date the commands that it has in hand. So the two raced, and such a command could get too late a date.

**Fix.** Input that `poll.Discard` or `poll.DiscardRest` drops counts as no read.

**Test.** `poll.TestDiscardedInputIsNoRead` fails without it, with or without the race detector.

**Cost.** One more word for each connection.
