# Probations outlasted a starvation that all nodes had shared

Status: fixed.

Found in the simulator, while looking for the reason that [starved nodes held no lease for minutes](../runs/testing-core.md#the-node-that-was-not-ready-for-six-minutes).

**How it showed.** Ten nodes each ran for a quarter of the time, with freezes of up to 60 ms, for a minute. Afterwards some had no lease for up to 6.9 s. With freezes of 0.1 to 1 s, all served again within about 2 s.

**Cause.** Short freezes bar only the unlucky holders, and each time double their probation, up to 16 s. A grantor pardons them when it regains its own lease, but here that may never have lapsed.

**Fix.** If most voters were strained for 5 s, and have not been for 1 s, a grantor ends all probations (`health.Famine`). A holder must still have caught up.
That guard went in 34ba70a7, since the excuse for shared hiccups passes the same test.

**Test.** `sim.TestAllNodesServeSoonAfterTheyWereAllStarved` allows 3 s. Three seeds of four failed before.

**Cost.** A holder that really is sick is readmitted once after such a time, and may stall writes once more.

**What it does not mend.** Leases still lapse while nodes freeze for longer than a grant has to spare. We saw no sign that this feeds itself.
Five real voters on two cores were offered 200,000 reads a second, beside 60 busy loops. With the reads going on, all held leases again within a few seconds of the loops' end, even without this fix.

That rule has since gone. [The excuse for shared hiccups](../hiccups.md) passes the same test without it.
