# Full disks refuse reads and scans that meet an overdue key

Status: open. No fix has been tried.

Found by a test of the fixes for expiry, by someone who did not write them. It is new since c38c3840, which showed such keys, and whose nodes then [ran out of disk](expiry-fills-every-disk.md).

**How it showed.** At feature level 1, disks had under half of their headroom, and more keys were due than the leader's overdraft ends. `GET` of such a key, `SCAN` and `KEYS` were refused until space was added. So an operator cannot list the keys to delete.

**Cause.** Expiry waits for room, and [only the log may end a key](../overdue-keys.md).

**What to try.** A small entry could advance the state's clock at all responders without naming any key. Reads could then hide whatever that clock has passed.

**Test.** `sim.TestFullDisksAnswerReadsOfOverdueKeys` is expected to fail.
