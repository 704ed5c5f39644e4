# A node that came back from a cut named new masters for healthy regions

Status: fixed.

Found by a tester of the clients, on real processes.

**How it showed.** One node of five was cut off from its peers for 8 to 11 s. Clients of another region listened to its sentinel port. After 12 of 20 heals it announced a new master for that region, and took that back within 0.2 s.
The clients hung up on their healthy master, and resent their writes in flight. In one run, 9 `INCR`s of node-redis counted twice, and 31 of a go-redis with its default retries.

**Cause.** A sentinel gives up on a master after 5 s of silence. One that is cut off excused that silence only while it heard nobody. Links do not come back in one instant, so the first peer to be heard ended the excuse for all others.

A relative showed in a test: if a firewall makes the cut by refusing connections, the sentinel took every peer for a dead process.

**Fix.** While a node hears no majority of the voters, and for 0.3 s afterwards, it counts no silence against a master, and believes no refusal (`peer.observe` in `api/sentinel`).
It also waits for 150 ms of silence before it probes a master's port, since by then it knows whether it is cut off itself.

**Tests.** `sentinel.TestASentinelThatIsCutOffMovesNoOtherRegionsMaster` fails under a mutant of each of the three guards. `TestASentinelStillReplacesAMasterThatHasFailed` holds the other side.
With the fix, the tester's six cuts brought no announcement, and none of about 500,000 writes of five clients counted twice or failed.

**A fault of the first fix.** A second tester crashed a master, and cut its stand-in off within 5 s. The stand-in forgot the refusal, and named the dead master again for as long as the cut lasted.
A sentinel now keeps what it had found out before the cut: see `TestASentinelThatIsCutOffRevivesNoMasterThatHadFailedBefore`.

**Cost.** After a master's crash, its clients hear of the next one about 150 ms later. A sentinel that is cut off goes on naming a master that fails meanwhile, and if that one is frozen, for up to 5 s after the cut. That is [an open bug](cut-off-sentinel-names-a-dead-master.md).
