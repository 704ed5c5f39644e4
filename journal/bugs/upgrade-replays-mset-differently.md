# After an upgrade, a transaction that the first release refused took effect

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** The first release refused a transaction as over its limit of 32 MiB. A node that had not run it yet was upgraded, and carried it out.
The transaction had an `MSET` that named a key twice, and then another key with the same hash.

**Cause.** In that case the first release stored every value of the repeated key, and each counted toward its limit. Later code stored only the last.

**Fix.** `setPairs` keeps the old rule inside a transaction that the first release logged.

**Test.** `TestAnMSETOfTheFirstReleaseCountsEachValueOfACollidingKey`, which failed without the fix.

**Cost.** None.

**Second reading.** 160,000 random entries that the first release wrote got the same replies here, and left the same keys and stream. None had keys with one hash, so for those we only compared the code of the two releases. Nothing came of it.
