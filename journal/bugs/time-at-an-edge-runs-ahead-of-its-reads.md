# At an edge, `TIME` showed that a key was due, and the next read found it

Status: fixed. Without a clock bound, that holds only as far as clocks can be measured.

Known from the design of closed time, and raised again by the review of 0.11.

**How it showed.** On simulated time, one node's clock was 40 ms ahead within a bound of 50. An edge got `TIME` from that node, and another node then found a key whose deadline was before that time.

**Cause.** An edge or a Go client sends each command to any node, and a node judges a key by its own clock.

**Fix.** On a tagged command or an edge's line, a node reads its clock, and replies only after the clock bound. Every node's clock has passed that time by then.

**Cost.** Such a `TIME` takes as long as the bound: 1 to 100 ms. `TIME` in a transaction or a script has not changed.

**Without a bound,** the first fix did nothing. A node now waits for as long as its date is measured to be ahead of the slowest node's, which is nothing with good clocks. A link that is slower one way hides half of that difference. To wait for the most that dates can differ would have made every such `TIME` take half a second.

**Rejected.** To tell the earliest possible time needs no wait. But keys would then seem to end before their deadlines, which is worse for a lock.

**Test.** `cluster.TestNoNodeFindsAKeyThatIsDueByTheTimeThatAnEdgeWasTold`.
