# A slow disk keeps a bare majority changing leaders

Status: open.

Found in the simulator, by someone who was tracing a test that passed by luck. It shows at dd46bdd5 too. It was not tried on real processes.

**How it shows.** Three voters of five run, 200 ms apart, after a forced recovery. One has links of 130 KiB a second, and its syncs take 1.5 s. In 2 seeds of 12 the lead goes round all three every 10 s, for the minute that was watched.
Some slots are chosen under each leader, and nothing is lost. In those two seeds, one voter's client needed 13 tries and 40 s for a write. The majority is not healthy, so promise 5 does not apply.

**Cause, from one trace.** Every ballot and every write needs the slow disk. Patience grows to 3.5 s, but falls back to 1.8 s, which is less than a ballot takes here. So voters suspect each leader at about the time that it begins to lead. No fix was tried.

**The test that hid it.** `TestR11BareMajorityOnNarrowLinksSettles` waited for all three to serve at once. The slow voter rightly holds no lease unless it leads or tries to. So the test passed at such a moment amid the ballots, and failed when another voter won and stayed.
It now lets that voter step aside, demands an answered read at each of the three, and demands that all serve within the same minute once the disk is mended. It passes 12 seeds of 12. Neither form fails any more without the guard for voters that go round a link, which `R11/voter_going_round_is_served` holds.

**Test.** `sim.TestABareMajorityWithASlowDiskKeepsALeader` is expected to fail.
