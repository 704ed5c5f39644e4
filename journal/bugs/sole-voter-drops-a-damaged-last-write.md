# A sole voter dropped a damaged last write without a word

Status: fixed.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** The only voter was killed just after a write, and one bit of that write was flipped in its write-ahead log. It started, warned of nothing, and read the acknowledged key as absent.

**Cause.** A bad record counted as damage [only if another batch followed it](damaged-log-passes-for-torn.md). Nothing outside the last batch said that it had been synced.

**Fix.** After each sync of the log, the store writes the number of batches to `data/SYNCED`. A log with fewer batches has lost synced writes, whether its end was flipped, zeroed or cut.
The rules for [a cut log](sole-voter-serves-a-cut-log.md) then apply: a sole voter stops, another node warns and catches up, and `perch backup folder` refuses without `--skip-log`.
A write that a crash tore was never counted, so that start needs no operator.

**Tests.** In `store`: `TestASoleVoterTellsADamagedLastWriteFromATornOne` with two mutants, `TestACopyOfAFolderShowsADamagedLastWrite` and `TestTheCountIsSyncedWhileANodeVotesAlone`.

**Cost.** A sole voter syncs twice for each batch. Other nodes make one more write of 30 bytes, and do not sync it. We did not time either. Earlier releases pass over the file, so the format's number stays.

**Rejected.** A warning for each bad tail would follow ordinary crashes too, and would miss a batch that reads as zeros.

**What is not noticed.** Among several voters, a power cut may set a node's count back. The other voters then make up for a damaged last batch, as before.
