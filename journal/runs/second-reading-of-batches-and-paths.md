# A second reading of the tests that batches and paths changed

Log order, batches, sessions and datagrams changed many tests, some of the simulator's judges and models, and dozens of mutants.
This is an independent comparison of them with 18a8f9c. The question for each was whether it is as strict about what a user sees.

Most are. Those that were not are strict again, and the system passed without any change. Two behaviours are worse than before: see the last section.

## Weaker, and restored

| what | how it was weaker | now |
|---|---|---|
| the tests of fairness with keys on disk | Their limits were kept, but eight loaders made the simulated disk eight times as quick. The delete that took 2 s took 250 ms. | `underAttack` sets `SerialReads`: loaders and applier share the old 1,000 reads a second. The other user's slowest write takes 1,310 ms, against a limit of 1,500. |
| `World.settled` | After `acceptLosses`, members only had to agree with each other. All could have stopped short of a slot that one had saved. That covered every test of forks, upgrades and lossy recovery. | The old check. No test needed the new one. |
| `awaitSittingOut` | It is right not to judge a frozen node. But the freeze was added twice, so a node was excused for up to 600 ms after it woke. | It is excused until it wakes. |
| `TestAScanWaitsForAWriteThatIsCarriedOutLate` | Unchanged, but empty: its own write waited out the hold before the scan began. | Another node acknowledges the write, and the script checks that the hold still lasts. |
| `TestAReaderSeesOnlyPrefixesOfTheLog`, `TestScansAgreeWithGet` | One's mutant moved to a unit test and the other's was deleted, although the guard remains. | Each also reads at another node, and has a mutant again. |
| mutants of the stream's and the scan's barrier, of an `MGET`'s wait, and of a group's check | Deleted, although each rule remains. | They are in `mutants/prefix_test.go`, and all are caught. |
| `KeepCommandsApart` in the tests of forks under load, fences and leftover marks | It keeps the old slots, but nodes do not run that way. | Each runs both ways. The test of salvage stays apart: with batches its script misses its case. |
| `TestABurstExcusesNoLeaderWhoseLinksAreNarrowest` | It left out the default transport. | It runs on both, with one limit. |
| `TestABurstThatOverflowsTheLinksCostsNoTakeover` | The same. | A twin runs on datagrams, with the longest silence that their own test allows: 135 ms, where TCP's is 300. |
| `TestWritesDoNotPileUpBehindASlotThatIsHeldUp` | Its floor fell from three flights that pass to one that waits. | Two, which is all that a node takes. Three needed overtaking. The upper bound never changed. |

## As strict

- **A held `MGET` needs no lease after its wait.** This reverses a unit test, and is linearizable. The ticket is taken under the lease, after the read has arrived, so it covers every write acknowledged before then.
  The look shows one applied prefix. A node marks every write that it receives, leased or not, so the check after the look still works. A snapshot or a flush closes the gate.
  Promise 4 holds: a read that arrives after the lapse, or lay unread during a pause, gets no ticket. A held `GET` always worked this way.
- **The woken leader.** The added lines follow all its assertions, and other tests of lost logs have the same ones.
- **The blind detour.** The load stops after the assertions. The audit waits for idle nodes, so it had passed by luck.
- **Checkpoints from before an upgrade.** One field was already ignored on one side of the comparison, and is now ignored on both.
- **Limits on tokens.** They shrank with a token's cost, by about 0.36. The smallest node's bound is 10 tokens, as before. The test of quotas still demands every kind of refusal, and no longer excuses `REPLYLOST`.
- **Loss.** Every old use of `PacketLoss` still runs over TCP, with its old shares and seeds.
- **Links that report datagrams.** We ran the scenarios of stalls, narrow links, sick voters, detours and pauses once with TCP everywhere, under `-short`. 97 passed, and only the next three failed.
- **Promise 5's known bugs.** Two tests of loss and one of a burst pass only because links now carry datagrams. Their old runs remain, and are expected to fail.
  The others lost only their mark, and pass over TCP too. Seed 28021646 now plays another run, but a script has its cause.
- **`TestR20ReadFollowsAReadThatSlept`** holds for 800 ms and not 1 s, since its read can no longer wake to a write that overtook. Log order removes its danger.
- **Tests and mutants of ties, turns, chains and cursors** went with those mechanisms. So did the guards of three of the four mutants that were deleted as uncaught. The fourth, for a secret hash, has a new scenario.
- The rest follow renamed code, or demand more.

## Changed on purpose

- **`TestHotKeys`** on `wide` with clocks within 1 ms allows writes the floor + 80 ms, where it allowed 35. That is the new target. Its reads must take 3 ms, where up to 30 passed. No other case changed.
- **`TestOverloadIsRefusedAndPasses`** expects its refusal after 1 s and not at once, since writes now wait for room.

## What is left

- On a disk whose bandwidth is the limit, one user's wide delete holds up others for all of its reading beyond 900 ms. The old workload leaves 190 ms to spare, so by arithmetic a tenth more keys would miss the limit.
- Over datagrams, 300 ms of silence behind a burst unseats a healthy leader, in four seeds of four. At 18a8f9c it did not. Only package `datagram`'s simulated link shows that a burst causes no such silence.
- About ten mutants moved to narrower tests, because a second guard hides them from the old scenarios. Those scenarios are unchanged. We could not make `TestAFullDiskRefusesOnlyTheUserWhoFillsIt` fail by removing two guards.
- `TestLossyRecoverySeeds` demands that some seed sets data aside, and that is luck. It happened once in 300 seeds at 18a8f9c and three times now, but not in the first 100.
  That demand has since moved to `TestLossyRecoverySeedsThatSetDataAside`. Its seeds begin with a recovery that loses a write, and each must set data aside amid the same faults. The old seeds are played as before.
  Two first attempts missed in a third to a half of the seeds, because a crash took the holder's unsynced knowledge that the write was chosen. It then rightly crosses over with its data.
