# With shares, a write that reads 20 MB never runs beside other writes

Status: fixed.

Found by a tester of shares.

**How it shows.** A transaction read 200 old values of 100 kB, beside 30,000 writes of 140 bytes a second. All 12 tries got `TRYAGAIN`.

**Cause.** Each pass through the log brings 4 MiB, and the origin leaves out only the keys that `window.View.Holds` claims. That table has 32,768 cells, which other writes take, so the origin sends the first keys again and never reaches the last.

**Fix.** `kv/brought.go` lists the inputs that a command of several tries has left in the window, for as long as the window has them. It costs about 40 bytes for each, and other writes one load. Larger hints, or hints by size, would only have moved the rate at which it fails.

**Test.** `cluster.TestAWriteThatReadsMuchRunsBesideManySmallOnes` failed before.
