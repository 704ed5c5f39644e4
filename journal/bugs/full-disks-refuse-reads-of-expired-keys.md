# Full disks refused reads and scans that met an overdue key

Status: fixed. The fix applies from feature level 2.

Found by a test of the fixes for expiry, by someone who did not write them. It was new since c38c3840, which showed such keys, and whose nodes then [ran out of disk](expiry-fills-every-disk.md).

**How it showed.** Disks had under half of their headroom, and more keys were due than the leader's overdraft ends. `GET` of such a key, `SCAN` and `KEYS` were refused until space was added. So an operator could not list the keys to delete.

**Cause.** Expiry waits for room, and a read [had to end the key](../overdue-keys.md).

**Fix.** On such disks the read still goes through the log and marks its keys, but saves only the state's clock. Every later command finds the key overdue by that clock, which [no write sets back](late-write-sets-time-back.md). A read-only script takes the same form, and saves no source.

**Tests.** `sim.TestFullDisksAnswerReadsOfOverdueKeys`, `kv.TestAKeyThatFullDisksHideStaysAbsent` and `kv.TestFullDisksAnswerAScan`.

**Cost.** Each such read takes two writes' time until there is room. The key's `EXPIRED` entry comes only then, after reads have found it absent.
If the voters' clocks are meanwhile set back by over 3 s, to before its deadline, the key is there again. A `KEYS` that meets very many overdue keys is still refused, as in any mass expiry; `SCAN` is not.
