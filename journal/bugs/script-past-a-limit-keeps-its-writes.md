# A script that passed a limit kept half of its writes

Status: fixed.

Found by a test of the commands by someone who did not write them.

**How it showed.** A script took a player's coins, passed the limit on a string, a reply or recursion, and granted nothing.

**Cause.** Those limits became ordinary Lua errors, after which a script's writes stay.

**Fix.** From feature level 1, [any limit of a command](drain-transaction-deletes-what-it-could-not-read.md) undoes the script. So do those on recursion, on `loadstring`, and on the nesting of JSON, MessagePack, patterns and replies. A source that is too long to compile now spoils its transaction.
The limit of 8,000 values for `unpack` is Redis's too, and stays an ordinary error.

**Tests.** `kv.TestALimitUndoesTheTransactionOrScriptAroundIt`. `TestBelowTheMendedLevelALimitFailsOnlyItsStep` shows that old logs replay as they ran.

**Cost.** `pcall` no longer catches a stack overflow, or `cjson.encode` of a table that contains itself.
