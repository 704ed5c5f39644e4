# One user could fill every disk, and no node could start again

Status: fixed.

Noted by the developers, and shown by the review that listed the bugs of 580e070.

**How it showed.** With disks of 300 MB, a user who could write one prefix stored about 240 MB. All three nodes exited, and each start failed
with "no space left on device". So nothing could be read, and nothing could be deleted.

**The cause.** Admission knew a disk's backlog but not its free space. A failed write is fatal, and a start needs room too.

**The fix.**
- The store measures its free space ten times a second, against a headroom that grows with the node's memory and data (`store/space.go`). Each node says in its reports when it is short.
- Unless a majority of voters is running and has room, origins refuse writes that may add data, with `OOM` (`replica/room.go`). Nothing that is in the log is refused, so replicas cannot differ.
  A write under `ONCE` gets `TRYAGAIN` instead, because `OOM` would say that no earlier copy had run.
- Deletions go on, but each adds to the stream. So with under a quarter of the headroom left they are refused too, except for `FLUSHALL`, and the log is cut short.
- Pebble compacts only when new writes come, so deleted data would have kept its space for ever. While room is short, the store compacts its state one file at a time.
- A compaction that would take the last eighth of the headroom gives up and is tried again, where it used to end the node.
- The file `RESERVE` holds room for one start, in case another program fills the disk.
- `perch_disk_free_bytes`, `perch_disk_headroom_bytes` and `perch_disks_full` are new, with the alerts `PerchDiskFilling` and `PerchDiskFull`.

With real processes on 300 MB, writes were refused after 116 MB, and resumed 0.7 s after half of the keys were deleted. Then the nodes were killed, and their disks
filled to the last byte. All three started, answered reads and took a `FLUSHALL`.

A first version refused deletions only when a majority had used up three quarters of its headroom. A flood of deletions of absent keys then filled the fullest of three disks. Now one voter is enough.

**The tests.** `TestFullDisksRefuseOnlyWhatAddsData` and `TestAFullDiskStopsWritesOnlyIfItsVoterIsNeeded` in `internal/lab/sim`, with the mutants `room/*`. `space_test.go` in `internal/data/store`
has the compactions and the reserve, and each of its tests was seen to fail with its guard removed by hand, and `TestFullDisksAreToldAsOOMUnlessAnEarlierCopyMayHaveRun` in `internal/api/server` the replies.

**The cost.** The headroom and the reserve, of up to 144 MiB, hold no data. Reports have two more flags.

**The limits.**
- No user has a share of the disk, so the refusal falls on all who write until the offender's keys are deleted.
- A minority whose disks are smaller than the rest still runs out and exits. To wait for it would let one disk stop the cluster.
- A folder that an earlier release filled has no reserve, and needs some megabytes freed by hand.

**Second reading.** With real processes on disks of 300 MB, one user still made two or three nodes exit, in five ways: with a pipeline of `EXPIRE` on values of 500 kB, with the same of `APPEND`,
with `DELIFEQ` and long arguments, with `WATCH` from a user who may only read, and with plain `SET` at `--memory 16GiB`. News of a disk takes a few tenths of a second, and the writes that were still taken ran at full speed.
- While room is short, each origin now paces its heavy users, also their writes that were already waiting. On a disk too small for the full headroom it always paces rewrites of large values.
- `WATCH` saves its keys, so it is refused together with deletions.
- Write buffers are at most a 64th of the disk.
- An empty cluster on a large disk with 300 MiB free answered `OOM` to every write. The headroom now goes by the space that other programs leave.

None of the five then stopped a node, though one run came within 7 MB. The tests are `TestRewritesSlowDownOnFullDisks` and `TestWatchesAreRefusedWithDeletions` in `internal/lab/sim`, with more mutants `room/*`,
`TestALargeDiskWithLittleFreeCountsAsASmallOne` in `internal/data/store`, and `TestFullDiskRefusesWritesUntilKeysAreDeleted`, which runs a real node where a user may mount a file system.

**Overwrites.** With the default `log_max_size` and `--log-retention` on such a disk, overwrites of one key filled it with stream and log, and neither `DEL` nor `FLUSHALL` ended the `OOM`. Both now give way.
- With under twice its headroom free, a node keeps its log to an eighth of the space that other programs leave. A peer that needs more takes a snapshot.
- The stream is clients' data, so it gives way only once writes are refused (`kv/squeeze.go`). If the leader's disk could not hold `log_max_size` even when empty, the stream is then kept to half of what it could hold.
  That goes by the disk's size and not by its free space, or another program that filled the disk would cost the whole stream.
- If writes are still refused 10 s after a `FLUSHALL`, the entries before that go. That rule has since been taken out: see the end of this page.

Each trim is an ordinary entry that the leader proposes, so replicas cannot differ. The cost is that on such a disk a consumer can be told sooner that its position has been trimmed.

The tests are `TestOverwritesLeaveNoDiskFullForGood` and `TestWritesResumeByThemselvesAfterOverwrites` in `internal/node`, and `TestALogThatIsTooLongForItsDiskGivesBackRoom` in `internal/data/store`.
The first used to look once, 3 s after its `FLUSHALL`. It now waits as the other tests of real nodes do, and the times are asserted in `internal/lab/sim`, by `TestAStreamThat*` and four mutants `room/*`.
Those did not assert the 3 s: the simulator sets the room by hand, and no test timed the store. Two tests now do, on simulated time. `sim.TestWritesResumeSoonAfterOverwritesHaveFilledTheDisks` allows 1 s for the stream to give way
and for writes to resume, and `store.TestADiskFullOfOverwritesHasRoomSoonAfterTheStreamGivesWay` allows a real store 2 s to give back the room. Each fails without the code that it times. Neither counts the time that a real disk takes.

**Second reading.** Replicas cannot differ, since each trim is an entry, and the log is never cut beyond what the state has saved. But the stream gave way in two cases in which it should not have.
- A `FLUSHALL` that failed with a syntax error has an entry too, and counted. Ten seconds later the whole stream was gone, although no key was. Now only one that runs counts (`TestAFlushThatFailsCostsTheStreamNothing`).
- With only the leader's disk small and full, a pause of another voter made all three drop four fifths of the stream. Now the full disks alone must leave no majority with room
  (`TestOnePauseBesideOneFullDiskCostsTheStreamNothing`, and the mutant `room/the_stream_outlasts_a_pause`). Short of that, writes wait for the voter that is away.

`TestWritesResumeByThemselvesAfterOverwrites` also failed in 2 of about 20 runs. In the one whose log we read, the node had exited with "no space left on device": when writes resumed at full speed,
its free space fell from 69 MiB to 16 in 0.2 s. On a disk that small, plain writes are now paced too, at 16 MiB a second for each origin (`TestPlainWritesSlowDownOnSmallDisks`, and the mutant `room/plain_writes_are_paced`).
The least that was free during that test, sampled every 3 ms, was 6 to 26 MiB in eleven runs before, and 24 to 37 in twelve runs after. The test itself is unchanged.
`TestOverwritesLeaveNoDiskFullForGood` is less strict about time than it was. In four runs, writes resumed within 0.6 s of its `FLUSHALL`, so the old 3 s were met.

**A further reading.** That pacing had a fault of its own: plain writes waited for the same turns as rewrites of large values. On a small disk with room, in the simulator, fifty `APPEND`s a second to a value of 1 MiB
failed 42 of the same user's 300 small `SET`s, and delayed others by up to 1 s. Plain writes now take their turns apart while there is room, and all 300 took under 9 ms.
See `TestSmallWritesPassPacedRewrites`, and the mutant `room/plain_writes_have_their_own_pace`. The two kinds together may now go at the sum of their rates.

**The rule for `FLUSHALL` is gone.** It broke P24, which says that `FLUSHALL` keeps the log. In the simulator, with disks that were full for some other reason, one `FLUSHALL` cost all of the stream but its own entry.
That includes entries of `XADD`, which have no other copy. An outage must not be ended by losing data that nobody asked to lose, so the rule was deleted, with its two mutants.
`TestAStreamThatCouldFitGivesWayOnlyAfterAFlush` demanded the loss. `TestAFlushOnFullDisksCostsTheStreamNothing` replaces it: it keeps the first check, demands the opposite of the last, and failed before the change.
The cost falls on disks that other programs have nearly filled, or that are smaller than the leader's. If the stream fills those, writes are refused until the operator frees space or lowers
`log_max_size` (`TestALowerLimitTrimsTheStreamOnFullDisks`). With five real nodes on such a disk, the stream outlasted a `FLUSHALL`, and writes resumed once they were restarted in turn with a lower limit.
