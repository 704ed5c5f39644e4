# A third reading of changed and new tests

Someone who wrote none of them read the tests, mutants and simulator code that were changed or deleted between c38c3840 and 14f5decc.
No existing scenario of the simulator got a looser limit, a lighter workload or other seeds. `blackbox` is unchanged.

## Weaker, and restored

| test | how it was weaker | now |
|---|---|---|
| `edge.TestAStopWaitsForTheRestOfAPipeline` | It took any error after 400 ms, and its last `SET` always waits 2.1 s. An edge that refused every such write passed. | It demands `+OK`. The client's pause is the same. The 2.1 s are skipped on the lull's clock, so that a short stall cannot fail it, and another test compares the constants. |
| `edge/a_stop_waits_for_a_pause` | It moved to another guard, so no mutant held the wait for a half-sent command. | That wait has its own test and mutant. |
| `node.TestScheduledBackupsRestoreToAnyPoint` | Its time is earlier, which is harder. But if a date was late it took a refusal, and then restored to no time at all. | It also restores to the old, later time, which may not be refused. |

Nobody else has read these three changes.

## Still weaker

- **Most of the simulator runs at feature level 0, and new clusters run at level 1.** Only `TestSeedsAtTheNewestLevel` and a few scenarios raise it. With the level forced to 1, `TestSeeds` passed once under `-short`.
- `server.TestAWatchRefusedOnArrivalStopsItsTransaction`: a `WATCH` with no key now stops its transaction only on a strict connection. That follows a deliberate change, so the old row cannot return.
- `relay/a_watch_that_timed_out_has_failed` now removes every move after a time-out. With only the clause for `WATCH` removed, all tests of `relay` pass.
  That clause seems to be a second guard: nothing is sent behind a `WATCH`, and a line that nobody awaits is left anyway.
- `surprising-scripts`, in `lab/abuse`, expects the error of the scripts' own limit, since a wrong estimate now stops them later. Its load and its checks of the other user are the same. It passed a run of 8 s.

## The outside recorder

**Its change is not as strict.** An edge that hung up after 12 of 18 seconds without an acknowledged write is now a note, and no longer a failure. This came after two runs had failed that way.
The excuse asks neither for an injected fault nor for a write in doubt on that connection. So an edge that wedged by itself for 12 s, and then hung up, would pass.

The edge does close a connection whose write has been in doubt for 18 s, on purpose. [The manual](../../docs/clients.md) says that connections stay open, and names no such exception.
Count each such note as a failure until it has been traced to that.

## As strict

- `kv.TestAWriteWithNoDateNeverPassesATimeLimitUnnoticed`: one old case let a later write's date vouch for an undated one. It now demands the doubt.
- `server.TestFailures` and `TestServerWideLimits` reach the same paths by other commands, since `PING` holds no write back and the reply of `SET … GET` is kept.
- `edge.TestAFeedPassesOnOnlyWholeCommands` and `blocking.TestEachElementCallsOneWaiterInTurn` have one more kind of step, and the same expectations.
- `kv.TestEveryCommandOnCollectionsHasAReach` skips transactions, whose steps it checks.
- Stricter: a stop waits 3 s for an `EXEC`, a hand-back must drain, the keeper gets fewer rounds, and the simulated edge must answer in 2.9 s.
- All 26 mutants that were pointed at new lines are caught. The rest follow new names or add cases.

## New tests on real time

`server.TestAScanShowsNoOverdueKey` always failed once a step of a scan stopped at the last key that it had ended. It now follows the cursor, and expects the same keys. That change was then undone, and the scan mended so that the old test passes.

We saw none fail by chance. On four busy cores, with their process stopped for 300 ms about twice a second, the new tests of `client` passed 100 times, and the others of `edge`, `server`, `admin` and `cmd/perch` at least four times.
Those that `node` and `lab/compat` had at 3c7b7715 passed twice, without such stops. Tests through an edge would fail if it stood still for 2.5 s.
`compat.TestAnEdgeServesItsWaitersInTurn` skips after a stall of 300 ms, so on a busy machine it may prove nothing.
