# The upgrade of a quiet cluster holds the time

Status: open. No data is lost.

**How it shows.** A tester of upgrades found it. A cluster of 0.11 has a key with a long TTL, and takes no write for over a day. After `perch upgrade`, writes that set a TTL get `TRYAGAIN` for 10 minutes, and the status says that the clocks have stepped. It showed in 4 runs of 4, and in none of 3 with one plain write before that command.

**Cause.** The leader dates an idle log only from feature level 5. A node also weighs [the gap since the last date](../held-time.md) only from that level, and does so as soon as it rises. So the quiet spell passes for a step.

**Why it is open.** Two fixes were weighed, and neither was built. The leader could date the log before the level rises, or a node could keep the time that it went by at level 4. But a quiet spell looks just like clocks that were set days ahead at level 4. Either fix would believe those too, and end keys that the hold now saves. Level 4 does not promise to save them, so that may be the better trade, but it needs a search of its own.

**What to do.** Check the clocks, and write any key just before `perch upgrade`. Afterwards, `perch clocks confirm` ends the wait.

**Test.** `sim.TestR41TheUpgradeOfAQuietClusterHoldsNothing/by_itself` is expected to fail. Its other cases try the two remedies.
