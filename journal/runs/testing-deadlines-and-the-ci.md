# Testing the deadline of pipelines, and the shorter CI

By someone who wrote neither.

## The deadline of pipelines
The rule: an edge answers a pipeline that has written before its client's time-out.

| tried, on simulated time | result |
|---|---|
| 400 seeds of [the search](../bubble.md#the-search), with go-redis at 3 s or 5 s, late packets, stops of the edge and frozen majorities | No time-out, and no write twice. |
| 6,000 pipelines of an `INCR` and up to five of 45 other commands, through freezes, crashes and stops | 67 ran their `INCR` again. Each had `AUTH`, `HELLO`, `RESET`, or a `MULTI` with a step that the edge runs itself. |

Those were two faults. Each also showed on real processes with go-redis's defaults, and not with `PING` in place of that command.

- `INCR n; BLPOP none 0; MULTI; CLIENT ID; EXEC; GET k` was never answered, with no fault at all. `n` became 4.
- In an outage of 4 s, the edge closed inside `INCR n; RESET; GET k` without its last words. `n` became 2.

Both are [mended](../pipeline-deadline.md), and their scripts are quiet. In 7,200 new pipelines after that, 2 still ran twice, on simulated time only.
A login waited for a read that had been given up at the deadline, since the relay still held a `PING` in its place, and the node was 250 ms away. It now waits only for commands that have no reply.
`edge.TestALoginDoesNotWaitForACommandThatWasGivenUp` failed 20 runs of 20 before. Then none of 15,000 pipelines ran twice. The tester wrote that last fix, and nobody else has read it.

Moving the edge's older tests found [another](../bugs/standoff-outlasts-a-shortage.md).

Not tried: TLS, Python and Node clients, a frozen edge, the deadline at nodes, and the handover to a new edge.
A lead that we did not show: `poll.Standoff` takes an unchanged count of unacknowledged bytes for no progress, as `poll.Delivery` did.

## The shorter CI
We read its changes to the plan, the mutants' runner and the simulator's counts, and compared the mutants' names with those of a24aee12. We did not run it.

- It dropped no mutant and no seed of a sweep, and eased no limit in the simulator. The names that are gone went with redesigns of their guards.
- A test is skipped in one lane only if another runs it in full. The check for that errs towards running it twice.
- Where a trial's number picks a case, we found none that is no longer reached, except that tests with readers go round only four nodes.

It is less strict in three ways, and [its page](../ci.md#twelve-minutes) or [that of flaky tests](../bugs/flaky-tests.md#twice-as-much-work-as-cores) says nearly all of that:

- Tests of timing get 4 or 10 trials in place of 20, unless `-all` is given.
- The race detector no longer runs the store's long tests of gathering and crashes. Nor does it run the two whole runs of `lab/verify` against planted bugs or none. It once found a race in that package.
- The stock clients' tests excuse refused reads whenever a second node has lapsed. The new test in a bubble cannot see a lapse that comes from a busy processor.
