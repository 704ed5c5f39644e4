# A fourth reading of changed and new tests

Someone who wrote none of them read the tests of the pacer, of takeovers and of forks that their authors had listed as changed at 918943ab, and most simulated mutants that patch several places.

## Weaker, and restored

| what | how it was weaker | now |
|---|---|---|
| `stalls/backlog_moves_no_leader` | It also removed the guard for narrow voters, and survived without that. | It removes one. In its new scenario no voter says that its links are narrow, and all four seeds catch it. So the guard is not redundant. |
| `stalls/lateness_is_no_distance`, `mended/voters_name_one_backup`, `R17/unsynchronised_daemon`, `R21/forked_peers_are_ignored`, `R21/milestones_are_compared` | Each removed two or three guards. | Each removes one, and its scenario catches that. |
| `stalls/late_node_under_load`, and eleven other mutants with "a second guard" | No scenario fails without any one of their guards. | They stay, since they show the symptom. The guard that each is about has a mutant of its own. Twelve of those are new, under `backstops/`, with a unit test each. |
| `TestTheVoterWithAllItsLinksTakesOver` | It allowed one voter 1,050 ms, so a miss of promise 5 passed. | That limit holds only the trip that is saved. A new test demands 1 s, and [is expected to fail](../bugs/detour-through-the-paused-leader.md#what-is-still-open). |
| `TestSalvageNamesNoSideThatWasOverruled` | With `expectFork`, two nodes might stop and any might report a difference. The checks that assume one log were off before too. | It runs both ways. Without proofs, nothing is excused. |
| Four scenarios that withhold proofs | Two had no twin that delivers them. | Both have one, and pass. The scenarios without proofs stay, since signatures would hide their guards. |
| `TestANewLeaderFillsANarrowLinkAtOnce` | It allowed all links 350 ms, and more for every queue of 10 ms. | It allows 300, as it first did. Only the thinnest link, and short queues on the two thinner ones, get more. |
| `TestALinkTooNarrowForWhatIsExpectedIsNotFloodedAndIsUsedOnceItWidens` | It allowed 1.5 times the link, and 4 s to recover. | It allows 3 s, and 1.3 times with a long queue. |
| `TestPoorUDPIsLeftForTCPUntilItIsMended` | It was stricter than the test that it replaced, but passed without the guard against an early return to UDP. No test had late answers. | It allows a lag of 400 ms in place of 1 s, and demands TCP for 18.5 s of 20, or 12 in one case. Five guards have mutants. A case with late answers [found a fault](../bugs/lossy-udp-is-never-left-for-tcp.md). |
| `TestAVoterThatIsTooFarForALeaseIsReady` | It was never seen to fail, and nothing tested when such a node is not ready. | It also reads there. Four more scenarios hold the four conditions, and each of the five fails with its mutant. |
| The excuse of a cached `MGET` | No test held that each key has only its own parent's. | `TestEachKeyOfACachedReadHasOnlyItsOwnParentsExcuse` fails without that. |

A later reader checked the narrowed mutants of the first three rows, and the last row's test. Narrowing had left three guards with no mutant at all: that a daemon's fault is no update, that a forked peer is not fed,
and that milestones can differ. Each now has a unit test and a mutant. That reader also read the three tests of the pacer and of UDP as they stand, and the limits are those above. A third reader has read the other four rows against the tests as they stand, and found each as described. That reader ran none of their mutants.

## Still weaker

- Twelve guards under `backstops/` are held alone only by unit tests, which show the rule and not its effect.
- `mended/patience_outlasts_a_queue` removes four guards, and three of them have no mutant of their own.
- About two dozen other mutants patch several places, some for one rule that is written twice. We tried each patch of 26 such mutants alone. In 13 the scenario caught at least one, and we narrowed three of those. We did not look for other tests of the rest.
- On a link of 200 kB a second with a queue of 10 ms, a new leader's backlog takes up to 780 ms. A link that narrows, and has a queue of 30 ms, is sent up to 1.47 times what it carries. Both have [since shrunk](testing-the-last-points.md#strictness), and the tests with them.
- The tests of poor UDP count what is given to TCP as delivered. They hold the choice of way, and not TCP's speed.
- No test that is expected to fail shows [the takeover that a waking follower causes](../bugs/one-pause-stops-writes-for-minutes.md#what-is-still-open), since the simulator's narrow links lose nothing.
- `work/pause_between_commands`, `R20/check_of_one_key_too` and `R14/stage_overwrites_nothing` are [as they were](testing-changed-tests-2.md#since-then). We did not try them.

### Since then

We tried 39 patches alone, from the 23 mutants outside the edge that removed several guards. The rest of those with several patches make one change in several places, or had a mutant for each guard already.

- 26 guards now have a mutant of their own, under `singles/`. 16 of them needed a new test: 15 unit tests and one scenario. That covers all of `mended/patience_outlasts_a_queue`.
- `R20/check_of_one_key_too` and `R14/void_is_not_planned` now remove one guard. `R14/digests_after_a_sleep` is two mutants. Two more guards fail their scenario alone, and have a mutant that says so.
- Five patches are no guards. They only keep the first patch from being hidden: in `R11/reports`, `R20/no_ticket_behind_a_write`, `R30/a_write_to_all_keys_has_no_notice`, `index/a_head_keeps_other_keys` and `table/no_read_beside_a_writer`.
- The twelve guards under `backstops/` still have no scenario, and neither has `work/pause_between_commands`. We wrote none, and did not try `R14/stage_overwrites_nothing`.

## Checked

**No test is marked `MayShow`.** Every test of an open bug must fail.

**No lock may overrun by 2.4 s.** In `outrun_test.go`, a lock must be free to a reader or a taker 50 ms after its time. Only a key that nobody asks for may be removed late: by 1 s, or by 2 s where the leader's window of chores is held small.

**`TestOneMiddlingValueUnseatsNoLeader` without parcels** fails one write in one seed of four. The value then holds up its node's writes for about 1.55 s, and after 1.5 s [an origin refuses more](../bugs/one-pause-stops-writes-for-minutes.md#the-fix). With that rule off too, it passes. No setting turns parcels off.

**The README's tests** [pass on two cores, in under 6 GB](../bugs/readme-tests-take-16-gb-of-memory.md).

**A recovery with distance,** on real processes on `wide`. All five voters were killed under writes, and three came back, without the leader. `perch recover` took 3.1 to 3.2 s in three runs. Then the other two returned.
Every node had each of the 9,000 or so acknowledged writes of its run.

**Subscribers whose node falls behind,** on real processes. A voter was paused or cut off while 160 MB of writes were sent, twice each, and paused once for 500 MB. Its own subscriber was closed, and had missed nothing before or after. Its edge's stayed connected, and missed nothing.
But no log showed a snapshot, so those runs do not show subscribers through a snapshot.
`cluster.TestASubscriberGetsNothingFromBeyondASnapshot` now does, on real nodes and simulated time. Our first try, on real processes, passed without the guard: the node was away for over 3 s, and closed its subscribers for that.
