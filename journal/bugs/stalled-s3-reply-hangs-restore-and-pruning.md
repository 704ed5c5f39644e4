# One stalled reply from S3 hung a restore, or ended all pruning

Status: fixed.

Found by a test of the backups on real processes, by someone who did not write them.

**How it showed.** A restore still hung after 660 s. After a stalled listing, 168 full backups piled up, with no warning.

**Cause.** Each caller had to set its own deadline, and these set none.

**Fix.** `bucket.Open` returns only buckets whose calls fail after a minute without progress, or up to ten for a large upload. That covers folders too: a call that hangs there is left behind. The callers' own deadlines are gone.

**Tests.** `bucket.TestEveryCallEndsIfItStallsAndNotIfItIsSlow` and `TestEveryKindOfLocationIsBounded`.

**Cost.** One more copy of what is downloaded. A command reports the stall, and does not try again by itself.
