# An import loads a header that looks like its rows, and columns that are swapped

Status: open.

Found by the review that listed the bugs of 09ef4bda, and by variants of sample files.

**How it shows.** Without `--header`, `spieler,grund` above `alice,cheating` becomes a key. A file with the key second is loaded the wrong way round, unless [its header shows that](import-ignores-a-header-with-the-key-second.md).

**Cause.** Each of those files is also a right one, with other keys.

**Why it is open.** No reading of the file can tell: `spieler,grund` above `alice,cheating` has the form of `carol,abuse` above it, and that file must load. A list of words in more languages would move the line, and refuse right files whose first key is such a word.
To demand `--header`, or a new flag for its absence, would stop every script that imports a plain file today, and would not help with swapped columns. Asking only where the first row is two words would still stop every plain list of names.
What a missed header costs is one more key, and no row is lost.

**Test.** `bulk.TestAHeaderOfUnknownWordsIsNoKey`, which is expected to fail.
