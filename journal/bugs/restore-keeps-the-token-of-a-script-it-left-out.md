# A restore kept the token of a script that it left out

Status: fixed.

Found by a test of restores on real processes, by someone who did not write them.

**How it showed.** A `ONCE` script met an overdue key that it had not declared, so that key's expiry got the position before the script's. A restore stopped at that position. The script was sent again, replied 1, and had no effect.

**Cause.** Such a key is found only by running the script. The restore then dropped the script's changes, but saved its token and reply, and released its watch.

**Fix.** The script is left out as a [deferred](../deferred-commands.md) command is, which keeps all of those unused, and the cache of scripts unchanged.

**Test.** `kv.TestARestoreKeepsNoTokenOfAScriptThatItLeavesOut`.

**Cost.** None.
