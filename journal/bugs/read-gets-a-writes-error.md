# A plain read could get an error that is meant for writes

Status: fixed.

Found by the developers, who had noted it before this list of bugs was begun.

**How it showed.** In two fault runs of `blackbox` on 4f822e3's predecessors, 15 plain `GET`s got `ERR the command's values grew while it was on its way`.
No answer was wrong. But clients retry a read on `NOLEASE`, and give up on `ERR`.

**Cause.** A node without a lease sends reads through the log, with an allowance of work. A write at another node had meanwhile made the value too large for that allowance.

**Fix.** Such a read now gets `NOLEASE` (`overdraft` in internal/data/kv/account.go). A read's reply is kept nowhere, so no log replays differently.

**Test.** `TestAReadThatOutgrowsItsAllowanceIsRefusedAsAnyRead` in internal/data/kv fails without the fix.

**Cost.** None.

**Second reading.** We read the change, and found no fault.
