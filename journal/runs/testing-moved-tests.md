# A second reading of the tests that moved to simulated time, and of the mutants that moved with the replica's parts

The reader wrote none of those changes. The reading is of fd40dfda against a24aee12.

## The tests in a bubble
We read every changed line, but for indentation, of the tests that moved: those of `edge`, `client` and `server`, `TestGoClient`, and twelve of `lab/compat`.
No assertion was dropped and no limit is looser. Several are stricter, since their excuses for a busy machine went. Three things are weaker by the nature of a bubble:

- `TestAPipelineOf100MBEndsWithinFiveSeconds` now counts only the node's waits. It passes however slowly the node reads 100 MB.
- Work takes no time, and a packet 50 µs. So in the tests with faults, goroutines overlap only within one instant, and a race that needs a slow thread is less likely to show.
- A freeze holds a node's sockets, and not its goroutines, as [its author says](../bubble.md#what-was-moved).

**Not tried.** We planted no bug to compare the old and new tests of `lab/compat`. No mutant names those.

## The mutants
We compared the two tables row by row. Of the rows that patch the replica or a part cut from it, none is gone, and the cut changed no row's test or failure. Each patch removes the same condition under its new name, with three exceptions.

| mutant | change | verdict |
|---|---|---|
| `R14/frozen_process_takes_no_writes` | It patches two places, where it had one. | The first only words the refusal. The second is the guard, and now has a mutant of its own. |
| `R14/earlier_join_lifts_no_seal`, `R14/frozen_process_sends_no_writes` | They remove `MayFollow`, which also covers an empty or stopped process. | Accepted: their scenarios are about a frozen one. |

Forty other rows are gone, with the rules that the redesigns of pipelines, expiry, cluster identity and headroom replaced. We did not judge those.
