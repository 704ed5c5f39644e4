# One client's TIME slowed an edge's other reads

Status: fixed.

Found by a test of [the fix that caused it](time-shows-a-key-due-that-is-still-there.md), on real processes, by someone who did not write it. That fix mends a wrong answer, so it stays.

**How it shows.** On `far`, one client asked its edge for `TIME` every 20 ms. Other clients' median `GET` of uncached keys took 7 to 69 ms by region, where 918943ab took 1 to 3. On `wide` one region had 15 ms, and on `kestrel` it did not show.

**Cause.** The commands behind a `TIME` wait until the node can vouch for that time. The node cannot tell an edge's clients apart, since they share a connection.

**Fix.** Nothing waits behind a `TIME` any more. Every command goes by the node's own clock, which `TIME` tells, and only one that meets a key due by that clock waits: see [closed time](../closed-time.md).

**Test.** `server.TestATaggedTimeHoldsUpNoOtherRead`.
