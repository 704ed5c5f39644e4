# A transaction with too large a reply took effect

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** `MULTI`, an `MGET` of over 16 MiB, `DEL`, `EXEC` deleted the key without returning it. The documents say that such a transaction has no effect at all.

**Cause.** `MGET`, `HMGET`, `SUNION` and the like check the limit themselves. `runSteps` took their error for the step's own failure and cut the long reply off, and its own check then found nothing wrong.

**Fix.** That error now ends the transaction, also in a local read. This changes what a log entry does, so new entries begin with a new value of `formMetered`. Those of earlier
releases are marked `lax`, and replay as they first ran.

**Tests.** `TestAStepWithTooLargeAReplyStopsItsTransaction` and `TestAStepWithTooLargeAReplyStopsALocalTransaction` fail without the fix. The first also replays an old entry, as
`TestDataFoldersOf580e070Open` does from a log that 580e070 wrote.

**Cost.** A new form of log entry, which is part of disk format 4.

**Second reading.** We looked for another limit that a step could meet without ending its transaction, and for a way in which a client's write reaches the log in an old form. We found neither.
