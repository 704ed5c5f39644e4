# One slow reader at an edge stopped all of its user's pops

Status: fixed.

Found by a tester of [the escrow](../putting-back.md), on real processes. No release had it.

**How it showed.** A client pipelined 120,000 pops at an edge, and read only afterwards. At nodes of 256 MiB, half got `OOM`, and so did the user's pops of any other queue. If the edge was then killed, that lasted for half an hour.

**Cause.** The log holds each pop until its reply has left the edge. Each cost about 450 bytes, so the smallest account was full at 60,000. An edge lets a client leave 64 MiB unread.

**Fix.** Every reply now leaves memory once it is saved, and a holder's pops share blocks. One costs 50 bytes and a sixteenth of its reply. An edge stops reading a client with 350,000 undelivered, so no one connection fills the smallest account.
A share for each holder was rejected: an edge begins a new session whenever a client is slow. To settle the pops of a slow reader early would lose them if it hangs up.

**Tests.** `kv.TestTheSmallestEscrowHasRoomBesideASlowReadersPops`, `kv.TestAHeldReplyIsFoundWhetherOrNotItIsSaved` and `edge.TestAClientThatReadsNoPopsIsNotReadForEver`.

**Cost.** A question about a pop in doubt may wait for its origin's disk. [Several such clients together](dead-holders-stop-a-users-pops.md) could still fill the account of small nodes.
