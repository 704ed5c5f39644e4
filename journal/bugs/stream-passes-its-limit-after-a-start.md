# After a start, the stream could stay far above `log_max_size`

Status: fixed.

Suspected in a review of c38c3840, and then shown on real processes.

**How it showed.** 30,000 small writes were followed by 300 of 100 kB. Restarted with a limit of 2 MiB, the node kept 438 entries, with 30 MB. It now keeps 23.

**Cause.** A start chose 64 places to cut at, by count alone.

**Fix.** It halves the stream until the places are near in bytes too. They only suggest a trim, so no logged command changes.

**Tests.** `kv.TestAStreamWhoseLastEntriesAreLargeIsCutFinelyAfterARestart`.

**Cost.** A start reads some more entries if their sizes are very uneven.
