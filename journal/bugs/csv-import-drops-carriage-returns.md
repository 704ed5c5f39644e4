# A CSV import dropped carriage returns, and reported success

Status: fixed.

Found by a test of the operator's tools on real processes, by someone who did not write them.

**How it showed.** `ban:42,"line 1\r\nline 2"` was stored as `line 1\nline 2`. Keys were open to it too.

**Cause.** Go's `encoding/csv` turns CRLF into LF even within quotes. The journal admitted that, but the manual promised RFC 4180.

**Fix.** The decoder notes which lines of a row end with CRLF, and puts those ends back into its fields.
The same test found that a key with the prefix of Perch's own pages passed the check, and failed the load without a line number. The check now refuses it.

**Tests.** `bulk.TestWhatEachFormatMeans`, one of whose cases demanded the old result, and `TestAnInputThatCouldBeMisreadIsRefusedWithItsLineAndCause`.

**Cost.** A file whose line ends were all converted to CRLF now gives values with CRLF, where it used to give LF.
