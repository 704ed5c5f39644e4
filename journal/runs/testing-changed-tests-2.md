# A second reading of changed and new tests

Someone who wrote none of them read the tests, mutants and simulator checks that changed between 754e7f0 and 7fe320c,
and the tests of 255ab88, 8fe1a40 and 46ac9e8. No existing scenario of the simulator got a looser limit, a lighter workload or other seeds.

## Weaker, and restored

| what | how it was weaker | now |
|---|---|---|
| `stalls/large_write_is_excused` | It also removed "a second guard", which failed the test by itself. So it proved nothing of its own guard. | It removes one guard, and all four seeds of `TestAStreamOfLargeValuesUnseatsNoLeader` catch it. |
| `loader.TestUsersTakeTurns` | A user waited for four of another's keys, not one. | The old order is back. The queue now has reads sit out three turns in four, which gives writes the same share. |
| `work/wide_writes_are_timed` | It had moved to a unit test. | Its old scenario catches it, by a new limit of 500 ms on the other user's slowest write: 286 ms with the guard, 889 without. |
| `expiry/slows_writers` | The same. | Its old scenario catches it, though as a writer that is never refused, and not as a late lock. |

## Still weaker

- `expiry/lets_a_lock_pass`, `work/pause_between_commands` and `R14/former_disk_raises_no_alarm` are held only by unit tests. Their old scenarios pass without the guards.
  Heavier loads did not show the first two either.
- `R20/check_of_one_key_too` moved from a test of the server to one of the gate. We did not run the old pair.
- `R14/stage_overwrites_nothing` is caught as "no progress". None of the old sweep's 300 seeds shows a fork or a lost write any more.
- "The longest turn of a loop" still counts all that holds up the loop, and the applier's work. It leaves out the applier's waits for the disk.
  So nothing bounds how long one command that misses 2,000 keys keeps the applier. The checks of leases and of the other user are unchanged.
- The test of rueidislock no longer uses its defaults, which do not work across regions. The manual says so.
- `history.Consumer.Compare` ignores the order of a hash's or set's members, which Redis does not promise.
- `TestOneMiddlingValueUnseatsNoLeader` is unchanged, but its value now gets a parcel. With those turned off, writes fail in it, and at 754e7f0 they did not.
  We did not find why. Two such values in a row pass on both commits.

With three writers of 16 MiB of keys a second each, a lock ends 3.6 s late even with the brake. The scenario has 9 MiB, and allows 2.4 s.

## As strict

- `TestPacer` expects a shorter nap, exactly. The edge's pause in 255ab88 is longer, so harder. 8fe1a40 and the lifetimes of 46ac9e8 only remove races of the tests' own.
- `TestLossyRecoverySeeds` lost a demand that one seed set data aside. A new test demands it of every seed.
- `work/far_leases_are_lengthened_less` removes a second guard, whose removal alone passes. So it still proves the first.
- The model of packets has one more repeat, as the sender has, and a test ties the two.
- `work/quick_nodes_take_no_rest`, `TestALongerRouteSeemsAQueueOnlyBriefly` and `TestReadsAreFetchedOnlyWhileTheDiskIsSlow` went with their mechanisms.
- The rest follow new names, signatures or routing, add cases, or lose a mark as a known bug.

## New tests on real time

Two failed on a file system without `RWF_NOWAIT`, such as tmpfs.

| test | cause | fix |
|---|---|---|
| `store.TestASummonedKeyIsInMemory` | There a summons leaves most keys to an ordinary read. | It then makes that read, as a loader does. On other file systems it is unchanged. |
| `catalog.TestARoundBringsInSmallValues` | Its check for such a file system looked at a file that it had not read. | It looks at the right one, and skips as was meant. |

The new tests of `client`, `server`, `edge`, `admin`, `loader` and `apply` passed 24 times, and the others of `store` and `cache` six times.
They ran side by side on three busy cores, with `GOMAXPROCS` of 1, 4 and 32. Of 33 mutants that `store`, `lending` and `edge` judge, none survived; all but one ran eight times.

The new tests of `node`, `lab/compat`, `lab/operate` and `packaging` were only read, and the chart's were not read. We saw no race.
Some would fail if a process stood still for 2 s or more: the Go client's pop, asynq's default time-outs,
and `TestARefusedSubLeaseTellsThatANodeHasLostItsLease`. For `TestAStopWaitsForTheRestOfAPipeline` it is 1.5 s.

## Since then

**2fa5e69 is as strict.** Someone who did not write it read its change to `TestAFileThatTheScrubCanNeverReadIsDamage`. The file, the error, the three runs and every assertion are the same.
The bad sector is now there from the start, for whoever opens the file without options, as `scrub.go` does. If the scrub ever passed one, no failure would come, and the test could not pass. It would hang, as it would have before.

**Tests that failed if their process stood still.**

| test | change | evidence |
|---|---|---|
| `TestAStopWaitsForTheRestOfAPipeline` | Its edge waits longer than the test does. The client's pause is the same. | Under pauses of 3 s, five of six runs failed before, and none of six now. |
| `TestARefusedSubLeaseTellsThatANodeHasLostItsLease` | It goes on reading the cached key, since an idle cache asks for no sub-lease. | With a sleep of 3 s it failed before, and passes now. It still fails without its guard. |
| the Go client's pop | Its time-out is 10 s in place of 4, and the pop still outlasts that by 0.5 s. | Not run under pauses. By reading, it bears one of 9 s. |
| asynq | None. It shows that the default time-outs work. | |

**Limits that are strict again.**

- The scenarios of expiry [demand that a lock is free at its time](../bugs/steady-writes-outrun-expiry.md).
  They now take 16 locks a second, some at other nodes, and `expiry/lets_a_lock_pass` fails one of them in each of six seeds.
- No command of an attack may keep any node's applier for over 1.5 s, with its waits for the disk. One that misses 2,000 keys takes 1.2 s, so the 50 ms of a loop's turn cannot be demanded of it.
- If the leader moves in a trial of `TestR25CachesDelayNoWrite`, the comparison is made again, with its usual 3 ms.
- Each key of a cached `MGET` has only its own parent's excuse for a wrong clock.

**Guards.** `R14/former_disk_raises_no_alarm` has a scenario again, `TestR14RecoverTrustsADiskWhoseCheckpointTrailsAPeers`. It takes the voter's checkpoint further back than its peer's.
Two more scenarios passed without their guards, and were dropped:

- `expiry/lets_a_lock_pass`, with 20 locks a second in place of one. None took over 450 ms either way.
- `work/pause_between_commands`, with a costly transaction from each of 16 users at once. The longest turn was 31 ms either way.

`R20/check_of_one_key_too` survives its old test, `server.TestReadsOfOnePacketTakeEffectInOrder`, so it stays with that of the gate. We did not try `R14/stage_overwrites_nothing`.
