# An import stored headers as keys, and merged two keys into one

Status: fixed.

Found by a test of the import by someone who did not write it.

**How it showed.** A first row of `Column1,Column2` or `player-id,reason` became a key. In a tab-separated UTF-16 file, two keys that ended in different halves of a surrogate pair became one key. Each import reported success.

**Cause.** A header was suspected only if it had nothing but letters, and every key below had a digit. The UTF-16 decoder turns half a pair into U+FFFD without an error. Only CSV and JSON Lines were searched for that character, and not with `--literal`.

**Fix.** `bulk/header.go` refuses a first row whose two fields could name columns, if any of these holds:

- Both are usual names of columns, or they number the columns.
- None of the next 10,000 keys has the first key's pattern of letters, digits and marks.
- Those keys differ from each other only in their digits, or all their values are numbers.

A key below that differs from the first only in its digits shows that the row is data. So does a value that comes again, unless the names are the usual ones.

`bulk/utf16.go` watches the raw bytes, and refuses half a pair, or an odd last byte, with its line. An escape for half a pair in JSON is refused too. `--literal` allows neither, since no bytes stand for them. A real U+FFFD is loaded as before.

That watch has since [given way to a doubt about U+FFFD](../export.md#text).

**Not chosen.** Refusing every first row of two words would catch all headers, and also every list of names. Refusing every U+FFFD in UTF-16 would refuse good files.

**Cost.** Some files whose first key is unlike the rest now need `--literal`. A header of unusual words above rows just like it, such as `spieler,grund` above `alice,spam`, cannot be told from data.

**Tests.** In `bulk`: `TestAFirstRowThatCouldBeAHeaderIsRefused`, `TestAFirstRowLikeTheOthersIsData`, `TestBrokenUTF16IsRefusedWithItsLine` and `TestHalfAPairInJSONIsRefusedEvenIfLiteral`.
