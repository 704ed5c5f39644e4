# A sole voter drops a damaged last write without a warning

Status: open. No fix has been tried.

Found by a check of damaged disks on real processes, by someone who did not write that code.

**How it shows.** A cluster's only voter crashes just after it acknowledges a write, and a bit flips in that write's record in `data/log`. It started with no warning and without the key, in 3 runs of 3.

**Cause.** `checkLogWAL` in `internal/data/store/wal.go` takes a bad record for a torn write, unless another batch follows it. `perch backup folder` opens logs in the same way.

**What to try.** One copy cannot bring the write back, but the node could stop or warn. It could sync a marker after each batch, which costs a second sync, or report any bad tail that it drops.

**Test.** `store.TestASoleVoterNoticesADamagedLastWrite` is expected to fail.
