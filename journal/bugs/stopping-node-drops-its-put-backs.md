# A node that stopped cleanly dropped its put-backs

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** A node got SIGTERM, and a worker hung up with a transaction of pops on its way. Its elements were lost in 7 of 8 tries.

**Cause.** Each put-back was a goroutine that `Shutdown` did not wait for.

**Fix.** The node drains its queues before it hands over its lease: see [putting back](../putting-back.md). What it must give up is logged and counted.

**Tests.** `cluster.TestAStopOutwaitsAnOutageForItsPutBacks` and `TestAStopThatMustGiveUpPopsSaysSoInTime`.

**Cost.** A stop takes up to 40 s longer if it owes elements in an outage, and up to 2 s after a recent pop.
