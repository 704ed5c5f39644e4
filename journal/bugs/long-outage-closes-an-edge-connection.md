# An edge closes a connection whose write has been in doubt for 18 s

Status: fixed.

Found by [a checked record of c38c3840](../runs/testing-c38c3840.md), by someone who did not write the code.

**How it showed.** In a long pause or cut of the nodes, an edge closed its client's connection, although the manual says that connections stay open. A write that its user may not make brought that after 3 s, if the edge had lost the node that first had it.

**Cause.** Later commands must not pass a write that may still take effect. In an outage they piled up behind it without bound. And no node would settle a forbidden write, although the lost one might have other users, and yet run it.

**Fix.**
- The write waits for as long as the outage lasts, and later commands get their errors in time. `relay/shed.go` keeps only the few of them that the connection's transaction needs.
- A forbidden write is replaced by `FORFEIT` under the same token, a new command of feature level 2. It uses up the token unless the write has run, so the client can be told `NOPERM`. An overdue write that full disks refuse is forfeited too, or it would hold up the connection's reads and deletions for hours.
- `AUTH`, `RESET` and some kinds of `EXEC` waited for such a write, beyond their deadline. They now fail in time.

A kept read under the write's number would need no new command. But it cannot stand in for an application's own token, which is what the record's writes had.

**Tests.** `relay.TestAConnectionOutlastsALongOutage` failed before. It also found that reads behind an overdue write were still kept, without bound. Beside it are the tests of forfeits, and `TestNoNewWriteIsSentInALongOutage`, which replaces `TestALongOutageEndsTheConnectionWithNoWriteInFlight`.
`sim.TestSeedsWithAllKindsOfCommandAtAnEdge` plays forfeits against real replicas, and found that the first version crashed their estimate of cost.

**Cost.** A forfeited token of the application's own replies `ERR forfeited` to a repeat.

**When an edge still closes the connection.** Below level 2, for a forbidden write, or one that full disks refuse. And if the client changes its login, or has `CLIENT` or `HELLO` in a transaction, while a write is overdue: the commands behind that must not run in the old state.
