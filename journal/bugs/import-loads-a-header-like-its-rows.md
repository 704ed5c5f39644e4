# An import loads a header that looks like its rows, and columns that are swapped

Status: open.

Found by the review that listed the bugs of 09ef4bda, and by variants of sample files.

**How it shows.** Without `--header`, `spieler,grund` above `alice,cheating` becomes a key. A file with the key second is loaded the wrong way round, unless [its header shows that](import-ignores-a-header-with-the-key-second.md).

**Cause.** Each of those files is also a right one, with other keys.

**Why it is open.** No reading of the file can tell. To demand `--header`, or a new flag for its absence, would stop every script that imports a plain file today, and would not help with swapped columns.

**Test.** `bulk.TestAHeaderOfUnknownWordsIsNoKey`, which is expected to fail.
