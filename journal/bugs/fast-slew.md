# A time daemon that slewed the clock could make a read stale

Status: fixed.

Found by the developers, who had noted it before this list of bugs was begun.

This is the fast slew of `removed-tests`.

**How it showed.** In the simulator, a node's clocks began to run 2% slow without warning, and the history was not linearizable in 4 seeds of 4. By default
chronyd may change the rate by 8.3%. The scenario had been eased until it passed, and the guide asked for a lower `maxslewrate`, which no node checked.

**Cause.** chronyd slews the monotonic clock together with the wall clock, and four places assumed that it keeps its rate.

| | assumed | now |
|---|---|---|
| A responder worked out at receipt when true time would reach a stop time. | 0.05% | The gate allows for a clock that is an eleventh slow. |
| A releaser carried the daemon's last reading forward. | 0.05% | It allows for a clock that is an eleventh fast. |
| A stamp takes effect within one limit, and its wait ends after another. | 10% between two clocks | The first limit is 450 ms in place of 500, which allows for 22%. |
| A grantor adds 50 ms to a grant. This needs no `clock_source`. | 2.5% between two clocks, for the longest grant | The holder counts at most five sixths of the debt. |

For the same reason, a voter that has replaced another waits 50 ms longer before its reports count.

Taking an eleventh off the whole wait at receipt would have cost a read over 20 ms. So the gate compares each stop time with the daemon's latest reading,
and only the 50 ms since that reading need the allowance.

**Tests.** `TestR17FastSlewWithoutWarning` and `TestR17SlewAtTheRecommendedRateNeedsNoWarning` are the two original scenarios. The first failed without the fix, as did all four cases of
`TestR17SlewAtTheDefaultRate`, and `TestR1LeasesAllowForOppositeSlews`. We did not get a stale read out of the two limits, so `TestLimitsAllowForOppositeSlews` only checks their arithmetic.

No test was eased. Three mutants now name other tests, because the new allowance covers what their old ones did: `R1/drift`, `R17/silent_daemon`, and `R17/room_for_slewing`, which is now
`R17/room_for_a_daemon_that_changes_its_mind`.

**Cost.** With `clock_source = "daemon"` and clocks within 0.1 ms, the slowest read of a hot key on `kestrel` went from 1.4 to 8.9 ms in the simulator, and the slowest write from 290 to 293 ms.
On real processes with real chronyds (`TestClocksFromRealDaemons`, one run), read p99 at nodes with good clocks was 6 to 8 ms. [The journal on the daemon](../time-daemon.md) has 1 to 2 ms from before.
A lease has up to 20 ms less to spare. Grants of over 370 ms are asked for longer by a fifth of the excess, and no lease lasts over 1.7 s.

**What failed.** We first deleted the rule that widens the interval by the daemon's recent movement. `TestR17DaemonThatIsWrongIsCaught` then failed, so the rule stays.

**Second reading.** We worked through the arithmetic of leases, restarts, joins, ceilings and the two limits, and it holds. Three things needed mending.

- **A leader that was slewed fast could shorten the window of `ONCE` without a tick to 115 s**, against a promise of 2 minutes. The origin now backdates such a write by two more ticks, which gives 123 s at worst.
  Entries that are already in a log keep their meaning. `TestOnceKeepsItsTwoMinutesUnderALeaderThatIsSlewedFast` ran a write twice without that. It drives the state machine alone; by our arithmetic the wait between chores made up the loss in a cluster, unless the leader changed often.
  The cost is that such a write has about 10 s to reach the log, in place of 20 s, before it is answered `UNKNOWN too old`.
  We first tried ticks of 5.24 s. That costs 3% of the rate of tokens, and changes every simulated run: `TestNoisyNodeSitsOut/voter` then failed, because the noisy node's rest ended just before its next burst. Nine other seeds passed. A rest can be shorter than a calm whatever the ticks do, and that is not mended.
- `stamps.pml` still had a responder judge a stop time only once. A new scope lets it do so again at any step, so that a mark can also cease to be in effect. The search found no violation.
- No mutant showed that a node without a bound has no ceiling and vouches for nothing. Two now do.

**Too little margin.** A lease at first had up to 40 ms less to spare. On `far` that left 140 ms, which a beat and two spikes of 50 ms use up: in five quiet minutes, a lease lapsed in 8 seeds of 20, against none at 580e070.
It now has at most 20 ms less, and none lapsed in 40 seeds. That makes a stall on `far` up to 24 ms longer. `TestTwoSpikesAtOnceCostNoLease` is the scenario.
