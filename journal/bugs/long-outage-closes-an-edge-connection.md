# An edge closes a connection whose write has been in doubt for 18 s

Status: open. No fix has been tried.

Found by [a checked record of c38c3840](../runs/testing-c38c3840.md), by someone who did not write the code.

**How it showed.** In a long pause or cut of the nodes, an edge closed its client's connection, although the manual says that connections stay open. A write that its user may not make brings that after 3 s, if the edge has lost the node that first had it.

**Cause.** It does so on purpose (`maxOverdue`). Later commands must not pass a write that may still take effect, and the edge cannot learn its fate.

**What to try.** It could refuse the connection's commands until the write's fate is known, or its tick too old. `TestALongOutageEndsTheConnectionWithNoWriteInFlight` would then have to change.

**Test.** `relay.TestAConnectionOutlastsALongOutage` is expected to fail.
