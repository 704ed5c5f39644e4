# By way of edges, an overload collapses

Status: fixed.

Found by the developers, in a run on 30 servers.

**How it showed.** Five edges were offered 275,000 writes a second on shared connections. The nodes carried 160,000, and only 60,000 were answered within 5 s. The rest timed out, with their outcome unknown.

**Causes.** An edge took every busy connection for a bulk load, and left it unread, so the queue grew in the application. The Go client, which also carries an edge's pools, sent each refused write again a dozen times. It also hedged every write of a node that was merely busy.

**Fix.** [Overloads at the edge](../edge-overload.md) has the rules, their costs, the attempts that failed, and the runs on starved nodes that still miss the aim.

**Tests.** `edge.TestAnOverloadIsRefusedPromptly`, `client.TestRetriesMultiplyNoOverload` and `client.TestABusyNodesWritesAreNotHedgedAtOnce`. On real processes, `lab/cases/edge-overload.sh`.
