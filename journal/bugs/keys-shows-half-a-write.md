# KEYS and SCAN showed half of an atomic write

Status: fixed.

Found by a test of the commands by someone who did not write them.

**How it showed.** While a key was renamed to and from one that began `\xff\xff`, about 45% of `KEYS` replies had both names, or neither.

**Cause.** The scan passed over the pages of large collections by making two scans, and each saw the disk at another moment.

**Fix.** `machine.ScanAround` takes one iterator, and seeks past the pages. The figures of `INFO` are estimates, and still come from two ranges.

**Tests.** `kv.TestAScanShowsBothSidesOfThePagesAtOneMoment` and `store.TestAScanAroundAGapSeesOneMoment`.

**Cost.** One more comparison for each key.
