# `perch import` stored wrong keys from ordinary files

Status: fixed.

Found by a tester who saved a list of bans from a Windows editor and from a spreadsheet.

**How it showed.** A byte order mark became part of the first key, so that ban read as absent. A header row became a key, and quotes were kept, with status 0.
A file with no final newline or with blank lines was refused, and so was CSV. A bad line stopped the import with all before it written.

**Fix.** Reading has three layers, and libraries do the plumbing: `golang.org/x/text` for byte order marks and UTF-16, then lines, then tabs, `encoding/csv` or `encoding/json` by the file's name.
The input is read twice. The first pass (`bulk.Check`) writes nothing, and names the line, the cause and the fix. A pipe is first copied to a temporary file.

**The rule for doubts.** A doubt only ever refuses. It never changes how a line is read, so there is no guessed encoding or separator.

| refused | formats | why it is not simply mended |
|---|---|---|
| invalid UTF-8, or a zero byte | all | It may be any of many encodings, or no text at all. |
| a first row that looks like a header or a title | tabs, CSV | It may be data. `--header` skips it. |
| with `--header`, a first key that differs from the second only in its digits | tabs, CSV | The file may have no header, and its first key would be lost. |
| with `--header`, a later row that repeats the header | tabs, CSV | Files may have been joined. |
| a field in a spreadsheet's quotes | tabs | The format says that a quote stands for itself, and a spreadsheet says otherwise. |
| a line with only a tab | tabs | It is an empty row, or the empty key. |
| semicolons, a space after every comma, spaces around a key | CSV | `k;1,5` is valid CSV with the key `k;1`. |
| one key with two values | CSV, JSON Lines | In tab-separated text the last line is documented to win, and still does. |
| other fields, or a value that is not a string or a number | JSON Lines | A `ttl` would be lost. An object may mean a hash, or its text. |
| no final newline | from a pipe only | A `zcat` that died looks the same. |

Raw bytes, quotes and a first line of `key` and `value` were legal in tab-separated text. They never get a new meaning, and `--literal` loads them as before.

**Not chosen.**
- Skip a header that is certain enough. One wrong guess loses a key without a word.
- Convert every input to a checked copy. It needs as much disk again, where a regular file can simply be read twice.
- Keep all keys to find repeats. Sorted hashes take 16 bytes a key, and past 512 MiB the input is read again for each range of hashes.

**Speed.** Two million keys into one node, with both on three cores of a shared machine. The first two rows are three alternating runs each.

| | time | the import's CPU |
|---|---|---|
| 4277865, tabs | 4.9 to 5.5 s | 3.5 to 3.6 s |
| now, tabs | 5.2 to 6.1 s | 3.8 to 4.4 s |
| tabs from a pipe | 5.2 s | 4.1 s |
| CSV | 5.9 s | 5.0 s |
| JSON Lines | 11.1 s | 11.3 s |

The check costs about 0.15 µs a line. A pipe's writer no longer overlaps with the load.

**Variants.** We ran about 150 variants of four samples, as editors and spreadsheets save them. That found two faults in the first draft: spaces after commas passed if one value was quoted, and a first key
of letters was still taken for a header after `--header`.

**What remains.** Nothing can tell swapped columns in a file with no header. Lines that end in `\r` alone are refused.
More headers, and broken UTF-16, were [a later bug](import-stores-headers-and-merges-keys.md).

**Tests.** `bulk.TestFilesAsPeopleSaveThemGiveTheSameKeys`, `TestWhatEachFormatMeans`, `TestAnInputThatCouldBeMisreadIsRefusedWithItsLineAndCause` and `node.TestImportReadsSavedFilesAndWritesNothingOfOneThatItRefuses`.
