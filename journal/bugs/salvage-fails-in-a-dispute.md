# With shares, `perch backup --salvage` fails in a dispute

Status: fixed.

Suspected by the author of [the earlier fix](salvage-fails-with-shares.md), and then shown on simulated time.

**How it showed.** Keepers' data differed, and no majority sided with either. The manual says to back up each side with `--salvage`, which said that no node with that share answered.

**Cause.** A keeper in a dispute gives its data to nobody but an audit.

**Fix.** The node that gathers a salvage says so when it greets the keepers, and they then answer. Scans, snapshots and other backups are refused as before. A keeper of 0.11 ignores that word, and still refuses.

**What stays.** A node gathers from its nearest keepers. If its own region's are down, it may take another side's, unless their results differ.

**Test.** `cluster.TestEachSideOfADisputeIsSalvaged` restores both sides, and finds the altered value in just one.
