# Clients that kept vanishing from an edge made others' writes get `OOM`

Status: fixed.

Suspected by the review of c38c3840, and shown on real processes while [its leads](../verdicts.md) were checked.

**How it showed.** Some 40 clients a second reset their connections in the middle of a pipeline. With nodes of 256 MiB, another client's writes got `OOM` after 792,000, in 21 s.

**Cause.** A connection that ended with writes in flight abandoned its login's session. Nodes keep such a session's last replies for 160 s, and now nearly all replies were among the last.

**Fix.** The edge refuses the writes that no node has, and waits up to 2.75 s for the others: see `killOnceSettled`. The same run then made 1,300,000 writes with no error.

**Tests.** `edge.TestAClientThatVanishesAbandonsNoSession` and `relay.TestOnlyTheWritesThatANodeMayHaveOutliveTheirClient` each have a mutant.

**Cost.** Such a connection keeps its memory for that long. One that is evicted, or vanishes in an outage, still abandons the session.
