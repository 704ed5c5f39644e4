# A restore to a time took an unmeasured skew for none

Status: fixed.

Found by a test of the operator's tools at c49dba51, by someone who did not write them.

**How it showed.** A follower woke from a pause, and dated a write 500 ms late. The voter on duty restarted before it stored that. A restore to a time 300 ms after the reply lacked the write, with no note.

**Cause.** The receipt said that the skew was unknown, and `Cut.judge` used its zero all the same.

**Fix.** Where the skew is unknown, any date may be 1.3 s late. A slow clock counts as far as it was measured, so in a segment of c38c3840 one may still add a write of the next 250 ms. That replaces a second rule, about overtaken writes.

**Test.** `kv.TestASkewedClockNeverMovesAWriteAcrossATimeLimitUnnoticed`. Two tests of backups without receipts now demand a choice of positions, since a write follows their time by about a second.

**Cost.** In such a part of the log, and in all that c38c3840 stored, `--time` names positions if a write is dated that soon after it.
