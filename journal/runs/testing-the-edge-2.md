# Testing the edge's buffers, Unix sockets and dead sockets

A tester who wrote none of it read the changes since f1abfd6c, and tried them on real processes. The machine's load was 150 to 300, so no time here means much.

## Found and mended

| Fault | Cause | Test that failed before |
|---|---|---|
| At a Unix socket, a client that gave each command its own write, and read nothing until it had sent a pipeline with 2 GB of replies, hung until its time-out. 2,562 of its writes had run, and a resend would repeat them. | A standoff needed 32 KiB of unread input. A Unix socket bills about 770 bytes for each write, and was full at 5,838 bytes. The mark there is now 512 bytes. The same client gets the reply to each write that ran, and then an error. | `poll.TestAStandoffShowsAtAUnixSocket` |
| `XREAD BLOCK` got `NOLEASE` at an edge whose only nodes were drained. | The edge took "no lease" for "cut off". `INFO` now has `perch_ready`, and a ready node is fit without a lease. By reading, that covers a node that is too far for one. | `cluster.TestABlockedReadAtAnEdgeLastsWhileItsDrainedNodeIsInTouch` |
| One user's patterns could cost each message work that no budget saw. Found by reading. | The bound on sifting held for each start of a channel, not for all together. | `notify.TestSeveralCrowdsShareTheBoundOnSifting` |
| A test's successor edge outlived a test program that was killed. | The harness's tether holds only a child. The edges are now in a process group that ends with the test. | By hand: killed midway, the old test left one process and the new one none. |

The lower mark has a price. When an edge has no room for more replies, a Unix client that has written, has 512 bytes unread and takes nothing for a second loses the rest of its pipeline, with an error. At a port that takes 32 KiB.

## Held

| Promise | Trial | Result |
|---|---|---|
| Every reply is the client's own, and whole | Values of 1 B to 1 MiB, `MGET`s of over 6 MiB, pipelines of up to 64, RESP2 and RESP3, slow, late and vanishing readers, ports and Unix sockets. Each reply was compared with an exact model. | 490,000 replies and 33 GiB, none wrong. About 6,900 were cache hits under `-race`. No race at edges or nodes. |
| No write applies twice or is lost | The same, with counters and lists, while open connections lost their packets, nodes were paused and killed, and edges were paused. | None. A connection's model ends at its first `UNKNOWN`. |
| No popped element is lost | Eight `BLPOP` clients at a Unix socket through three `SIGUSR2`s, two pauses and a kill, twice. Also 200 clients that sent `LPOP` and closed, and a half-close. | 15,471 elements, each once. All 200 stayed, and the half-closed client got its own. |
| A path is taken only from a dead socket | A live socket, a datagram socket, a file, a link, a folder and a missing folder. | All refused, with the reason. A stale socket is replaced. |
| Honest slow readers stay | Twelve readers of 1 MB values at a node, beside 150 that never read. One run each. | At 2 and 10 MB/s none was cut. At 0.5 MB/s, 1 of 8 connections was, against 11 of 15 at a24aee12. |
| No matching message is dropped | Up to 150 random patterns with unsubscribes, at nodes and edges, beside another matcher. | All arrived, and no others. |
| Releases mix | A new edge with a24aee12's nodes, and the reverse, without faults. | 8,677 and 11,723 replies, none wrong. |

The changed tests are as strict as before. `TestAConnectionLetsGoOfItsLargeBuffer` still fails without its guard. The new patterns of `spreadPatterns` and `TestOverlappingPatternsDoNotHoldUpOthers` match nothing and pass every sieve, so they reach the same bounds. The mutant `singles/patterns_keep_to_the_rights` is killed.

## Seen, and left

- With no fault, reads of 100 KB between the writes of a long pipeline get `NOLEASE the read's node was lost`: 17 to 32% of 8,000, against 46 to 68% at a24aee12. The writes were all right. [The cause](../bugs/large-reads-between-writes-fail.md) was traced later.
- A Unix socket holds less input than a port. So a pipeline of 1 MB with 2 GB of replies, which passes at a port, is ended there after 7,869 of its 20,000 writes, with an error.
- In the first run with dropped packets, two connections got no reply for 60 s. That run also had clients straight at the node, which the rule may have hit, and did not record whose they were. Three runs without such clients had none.

## Not tried

Stock libraries at a Unix socket, TLS and passwords, tracking and transactions under this load, another user's access to the socket, a Go client of its own against old nodes, and mixed releases under faults.
