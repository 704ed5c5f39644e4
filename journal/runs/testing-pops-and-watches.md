# A test of putting back and of lost watches

By someone who wrote neither. Three nodes and two edges ran as processes on four cores of a busy machine.

## Promises tried

| promise | how | result |
|---|---|---|
| No element is lost or comes twice. | 24 workers sent seven kinds of pop, alone, pipelined and in `MULTI`, to nodes and edges for 50 s. One or two nodes were frozen for 1 to 4.5 s at a time, and workers hung up after 0.4 s. | 54,201 elements were taken, with 58 `UNKNOWN`s and 129 hang-ups. None was lost or repeated. |
| No transaction runs without its watch. | Six default ioredis clients incremented one key by `WATCH`. A proxy dropped 772 connections behind a `GET`, and left the server's end of three in ten open. Nodes froze. | No update of 1,989 was lost, at nodes, edges or both. a24aee12 lost 371 of 1,577. |
| Nothing is put back into a key that has since been deleted, replaced or expired. | 20 cases at a node and at an edge, with the pop's origin frozen between the pop and its push. | **Four failed.** |

The four: `LTRIM` to nothing; `SET` and then `GETDEL`; `EXPIRE -1` on a key that the pop had emptied; and, at a node only, `DEL` followed by a push and a pop of the same value.
All four were mended, and all 40 cases then held. So did a second run of the workers, with 49,777 elements. After the rule for lost watches had been narrowed, 776 more drops lost no update of 1,695.

## Changed tests

The tests and mutants that the four commits changed were read. Tokens gained `w:`, and mutants follow their guards. One refusal under a token is now an error in place of null, as the journal says.
The differential test of the edge takes one more pair of errors as alike, for a transaction with two faults. Both mean that it had no effect. The three deleted expected failures have ordinary tests. None is looser in what a user sees.

**The narrowing is looser, on purpose.** A transaction that names no watched key now runs unwatched if its old connection is still open at the node, or beyond 8 or 128 such refusals. `watches_test` no longer demands the first, and the guarantees state the limit.
The black-box judge now accepts that refusal, but only for an unwatched transaction that did not run, and within the limit. Each condition has a doctored record.

## Not tried

A lost watch that guards only other keys, the Go client's put-back, a crash or a snapshot at the origin, a recovery, a history that is full, TLS, several users or addresses, and a cluster below feature level 4.
