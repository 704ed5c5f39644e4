# A second review of the connection code

The order of a connection's commands, R16, the watches and the account of work were written at the same time. This review read them together, and
looked for places where one relies on something that another had changed. Each fault below had a failing test before it was mended.

## What was wrong

| seen | cause | mended by | test |
|---|---|---|---|
| A pipelined `GET` missed a write that came before one which the `MGET` ahead of it showed. | The gate let the held `MGET` through, but it was too costly for the loop and went to another node. The queue still took it for a local read, and kept the tickets behind it (R20). | A look says whether it made the reply. If not, the read counts as refused by the gate. | `TestAHeldReadThatIsSentElsewhereVoidsTheTicketsBehindIt` |
| An `INCR` took effect behind a `TRYAGAIN` in its pipeline, on a node short of memory. | The refused write's reply was withheld until the next command came, and the next was not read until that reply had gone. After 1 s the refusal ended. | A withheld reply does not stop the reading. | `TestAWithheldReplyDoesNotHoldUpTheRestOfItsPipeline` |
| The same, behind a read that was held for over 1 s. | The refusal's second ran while the node itself was not reading the rest of the pipeline. | That time does not count. | `TestARefusalStandsWhileItsConnectionIsNotRead`, and one without real time in `sequence` |
| The same, behind a read that failed. | A command that was too large for the memory left got its `TRYAGAIN` by way of `Abort`, which counted only writes as refused. | It ends as any other refusal does. | `TestACommandRefusedOnArrivalTakesItsPipelineEvenBehindAFailure` |
| The Go client said that a write certainly had no effect, while its first copy could still run. | It took every `ERR` and `NOPERM` for the write's own reply. But "values grew" leaves the token unused, and nodes may differ in their users. | It sends the write again after the first, and adds `ErrUnknown` to the second if another copy may run. | `TestErrorOfOneCopyIsNotTakenForNoEffect` |
| A `ONCE` write got "too much work, and had no effect", and a late copy then ran. | That error left the token unused too. | It uses the token, like any final reply. | `TestACommandThatIsTooMuchWorkUsesItsToken` |
| A watched `EXEC` was told "send it again", which would run it without its watch. | "Values grew" is decided in the log, after the server has turned its own refusals into null. | It replies null. | `TestAWatchedExecThatOutgrowsItsAllowanceRepliesNull` |
| `ONCE t FENCE` got `OOM` or `UNKNOWN too old`, and advanced the fence. The Go client's next try would get `FENCED`. | The fence moved in `Order`, before the copy was judged. | The copy is judged first. | `TestARefusedCopyAdvancesNoFence` |
| Four transactions of too many keys filled their user's account for watches. | An `EXEC` that could not be encoded, and had waited in the queue, never released its list. | It does. | `TestAnExecWithTooManyKeysReleasesItsWatch` |

The simulator's seeds had found none of these. Its connections have no limit on memory and no costly held reads, its checker has no model of the limits on work,
and it does not run the Go client's retries.

## What held
Five real nodes on `kestrel`, built with `-race`, served 22 hostile clients for twice 100 s, while the leader was paused, a region was cut off and a node was killed, up to three times each.
The clients sent pipelines of up to 120 commands with costly writes among them, pairs of reads against a relay of writes, watched transactions on one key,
and one token to two nodes at once. No answer was wrong in 660 pipelines, 16,481 pairs, 339 commits and 990 tokens, and no race was reported.
The second run timed each write. Three were answered after 4.2 to 4.7 s, all by a node as it woke from its pause of 2 s.

These were attacked by reading alone, and nothing was found:

- The tick of input under TLS, and across a guest's turn.
- The order of a connection's writes through the loop's inbox, its user's line and a handover's hold.
- Tokens, both quotas, watch lists and the filter of deadlines after a restart or a snapshot, and `FLUSHALL` against a watched `EXEC` that names no key.
- The parsed command that quotes reuse, against the store's loaders.
- The Go client's hedges against a write that starts over.

## Suspected, and not shown
- A write that got `UNKNOWN` while it waited in one user's line could be passed by the connection's next write, if an `AUTH` changed the user in between.
- A connection that is closed as a stray between two packets of a long pipeline has answered the first part. A client that sends the whole pipeline again after a broken connection would apply that part twice.
- A known token does not keep `FENCE` from advancing a lane that has the stated number. commands.md now says so. `perch import` never states a number that it has not seen.

## Tests that had been loosened

| | finding | now |
|---|---|---|
| The simulator's 3.5 s for an answer left out all time spent on commands. | That also excused a loop kept busy on the usual hardware, which is the very abuse that the account is there to stop. | Only time on a slowed processor is left out. 900 seeds pass. |
| Runs with `SendAs` checked no history. | The other user's answers went unchecked. | They are checked without the log, unless the offender flushed all keys. |
| Two fixes kept a waking process from reordering a connection's writes. | `process.unwoken` covers every source of work. | The connection's own inbox is gone. |
| Leaders that pause in turn got a round trip between pauses. | It was needed on `far`, but given to three voters everywhere. | Only `far` gets it. guarantees.md states the condition. |
| `TestTokenExpiresByTheLogAlone` waited 20 s, not 3. | It waits for more than it did: 30 ticks, and the token's memory. That takes 7.5 s. | 9 s. |
| The `TestR9` scenarios falsify the exchanges, and one waits 2 s. | Both are needed, since a node now distrusts a clock that steps. Their mutants still die. | Unchanged. |
| Stale reads were excused when the promise about clocks was broken. | The excuse was not capped at the documents' 500 ms, and a pipelined read or an `MGET` was not checked at all. | It is capped, and such reads are checked key by key. |

The excuse is still wider than hot-keys.md in three ways. It credits a clock that agreed with a majority, even if the node should have given way to another voter. It covers keys that have no stop times.
And an excused read of several keys, other than `MGET`, is not checked.
