# Writes became visible in another order than the log's

Status: fixed.

Noted by the developers, and shown by the review that listed the bugs of 580e070.

**How it showed.** With no fault, a client read a write to a narrow range, and then missed a write to a wide range that the log has before it.
On real processes that happened in 38 rounds of 40. Promise 2 had been reworded to allow it.

**Cause.** R5 released each slot as soon as its own responders had it. A slot waited only for earlier ones with which it shared a key or a tie.

**Fix.** `release.Tracker` releases a slot only when all earlier ones are released. A slot's own wait still runs meanwhile, so the waits do not add up.
Released slots that share no key are still carried out in turns by user. No client can tell, since a write's marks hold every read of its keys from its release on.
Running them strictly in order would let one user's reads of the disk stall all users.

No entry's result changes. Commands that share a key or a tie ran in log order before, and still do, and a command depends on nothing else.

These went, since the order makes them needless: the tracker's fences round some keys, the fence of a change of members, `schedule.Stamper`, and the planner's merging of chains.
All ranges now share one chain. A stop time allows for the earlier writes with more responders.

The planner counts the wait for earlier writes (`planner/behind.go`). It no longer takes a region's local reads away for a gain that cannot be had.
`perch roster show` gives the latency with that wait, and names the range that causes it. `perch roster strict` still limits a prefix's own responders.
It says that other writes can break the budget, and `perch status` says when they do.

**Tests.** Every simulated run ends with `checkReadsSeeAPrefix`, unless its script accepts lost writes. That gives each read and scan a position in the log, and fails if a position would have to fall.
`TestNoWriteBecomesVisibleOutOfLogOrder`, `TestAReaderSeesOnlyPrefixesOfTheLog` and `TestSeeds` each fail under a mutant that releases as before (`R5/log_order` and its neighbours).
`spec/stamps.pml` now demands a prefix of the log, and finds a violation with the flaw `ReleaseOutOfOrder`. The demonstration showed it in 0 rounds of 40.
`TestTheRosterTellsHowLongNarrowWritesTake` compares the planner's figure with simulated writes.

**Cost.** A regional write takes about as long as a global one while those flow. These figures are from the last of [three runs each](../runs/cost-of-the-fixes.md) on real processes, with 1 ms clocks on `kestrel`:

| p99 of regional writes, ms | use | usw | euw | sae | apn |
|---|---|---|---|---|---|
| before | 101 | 167 | 167 | 205 | 182 |
| after | 221 | 257 | 264 | 285 | 300 |

A sick responder of one range now stalls the writes to all ranges, as a responder of every key always did. In the simulator on `kestrel`, writes to other ranges stalled for up to 670 ms when it
paused, went deaf, stuttered or was starved. That is one lease and one write. One whose log is late, but which goes on renewing, stalls them for up to 600 ms more, because R10 bears with it that long.
That limit was left alone, since it lets a node find a way round a dead link without losing its lease.
`TestTheSickResponderOfOneRangeStallsOthersOnlyOnce` and `TestALeaderStopsThatRespondsForOneRange` hold these.

## Tests that were replaced
These ten asserted the old order or the old speed.

| old | what it demanded | new | what that demands |
|---|---|---|---|
| `TestWhatMayPassASlotThatWaits` | Which slots pass one that is not released. | `TestNothingPassesASlotThatWaits`, `TestNothingPassesAStopTime`, `TestWhatMayRunBeforeASlotThatIsReleased` | None passes, in the same logs. The old table of keys, ties and walls now applies to a slot that is released and waits for its turn. |
| `TestSlotsAreReleasedNoSoonerAndNoLaterThanDue` | The tracker matches a naive model. | the same name | The model also waits for the audiences of all earlier slots, and the slots have users. |
| `TestOnlyUnrelatedWritesBecomeVisibleOutOfLogOrder` | Of four cases, only the unrelated write passes. | `TestNoWriteBecomesVisibleOutOfLogOrder` | In the same four, none does. |
| `TestAReaderMaySeeAStateThatIsNoPrefixOfTheLog` | The reader misses the earlier write. | `TestAReaderSeesOnlyPrefixesOfTheLog` | In the same script, it sees both. |
| `TestStreamIncludesEveryAcknowledgedWrite` | The stream has a write that passed an unreleased one. | the same name | The write passes one that waits for the disk. Its mutant still fails it. |
| `TestWritesDoNotPileUpBehindASlotThatIsHeldUp` | Between 3 and 8 flights of writes pass an unreleased slot. | the same name, and `TestWritesDoNotPileUpBehindASlotThatIsNotReleased` | The same bounds behind a slot that waits for the disk, with values of 128 KiB so that they are reached within its second. At most 8 flights queue behind an unreleased one. |
| `TestNarrowWritesAreNearTheirFloor` | The p99 is within 20 ms of the path through a majority. | the same name and traffic | The p99 is within 20 ms of each write's own floor, which is the latest of its own and those of the writes ordered before it. |
| `TestTheRosterFollowsReaders` | The same, for a bystander. | the same name and traffic | The same new floor. Its other demands are unchanged. |
| `TestANarrowRangeIsNotHeldUpByOthers` | No write takes over 120 ms beside wide writes and a pause. Read p99 is 6 ms. | `TestANarrowRangeIsHeldUpOnlyByEarlierWrites` | Each write takes at most 120 ms, or ends within 15 ms of the wide write before it. The wide writes stop before the pause, which must then cost nothing. Read p99 is 6 ms. |
| `TestResponderPauses` | Writes to a range without the paused node lose at most 50 ms. | the same name, and `TestANodePausesThatNoWriteNeeds` | They take at most 50 ms longer than the writes that wait for that node, and lose at most 50 ms after the first second. With no such writes, the old limit holds throughout. |

Other tests changed too:
- `TestAWriteBehindAWiderOneStaysOffItsChain` went with `schedule.Stamper`.
- Six tests of the planner demanded drops in traffic where they now gain under 5 ms. They keep their traffic and demands, and call `takeAnyGain`: `TestPrefixesAreFoundWhateverTheirSpelling`, `TestRegionAfterAShard`,
  and the four that use `regional`. `TestWriteHeavyKeysThatAreHardlyRead` keeps the usual policy, with 1 wide write a second in each region for 60. `TestNoRegionIsDroppedForNothing` and `TestDropsThatPayOnlyTogether` are new.
- Six mutants were no longer caught, because their scripts needed a slot to pass an unreleased one. Each now has a script in which a slot passes one that waits for the disk (`slowUser`):
  `R5/shared_keys`, `R9/chain_keeps_its_order`, `trap/logged_read_shares_its_keys`, `trap/many_keys_again_after_a_wait`, `trap/many_keys_right_together` and `trap/token_is_a_key`.
  Only the last one's old script was rewritten; the others remain as tests.
- For the same reason `R20/seeds_find_reads_out_of_order` became `R20/time_again_after_a_read_that_slept`. **Random seeds no longer find that fault by themselves**; a script does.
- `trap/pipeline_order` now removes the log order as well as the connection's tie, since either keeps a pipeline in order. `R8/later_writes_wait` and `R15/later_writes_wait` remove the log order, which replaced their fences.

**What failed.** A first version gave a narrow write the stop time that the wide write before it would have had. That was planned for the farthest writer, and cost a near one 55 ms for nothing.
The stop time is now planned for the narrow range's own readers and writers.

**Second reading.** No state that is not a prefix of the log was found, by reading the paths of local, held, queued, forwarded and logged reads, scans, watches and expiry against the new tracker.
Nor did 160 runs of a throwaway script find one. It mixed `GET`, `MGET`, pipelines and scans over four ranges with changing responders, with skewed or daemon clocks, a slow user and a pause of the leader.
With the old order of release it failed in 4 runs of 24.
No cycle is possible, since a slot waits only for earlier ones, for reports and for clocks. Three other things came of it:
- One user could stall the others' writes through the shared chain. That is [partly fixed](collision-stalls-writes.md).
- A responder whose log is 3 s late stalls writes for 1.31 s on `kestrel`, in the worst of four simulated trials. With the roster of a new cluster, 580e070 stalled for 1.33 s too.
  What is new is that writes to ranges without that responder stall as well; they took 273 ms. P51 is about nodes that stop, and those cost one lease. The guarantees now give this cost.
- The replaced tests are as strict for the new rule. Of the six that call `takeAnyGain`, five also pass under the usual policy once each region makes one wide write a second.
  `TestRegionAfterAShard` does not: at 300 writes a second from each region the roster stays wide, as docs/roster.md says.
  The fault that random seeds no longer find needs a released write to be carried out after a later one. They have no second user with keys on disk, so only scripts cover that.
