# An edge uses a stray node until more of its own answer

Status: open.

This is what is left of [a bug](edge-bonds-to-one-stray-node-for-ever.md) that a test of the edge found, by someone who did not write it.

**How it shows.** An edge or a Go client starts while the only listed node that names a log is of another cluster. It uses that cluster until two of its own nodes hold leases and name theirs. If it lists only one of its own, that lasts until it restarts. The writes of that time stay in the other cluster.

**Cause.** A client is given only addresses. One stray node among dead ones looks the same as one good node among dead ones, and the client must serve through that.

**What to try.** Let the operator state the cluster's name. Nodes of earlier releases could vote by their reply to `LOGID`.

**Test.** `logid.TestALoneStrayNodeIsNotUsed` is expected to fail.
