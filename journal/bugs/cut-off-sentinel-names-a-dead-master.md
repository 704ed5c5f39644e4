# A sentinel that is cut off keeps its clients at a master that then fails

Status: fixed.

**How it was closed.** A sentinel now [answers only by a read of the log](../naming-masters.md) that is under 1 s old. After that it answers `LOADING`, and after 5 s it drops its subscribers, so that every client asks another.
Without a majority all sentinels do so. Clients then get no writes either way. `sentinel.TestASentinelThatIsCutOffNamesNoMaster` holds that.
The rest of this page describes the code of 4277865, and the patches before it.

Found by a tester of the clients, on real processes.

**How it shows.** One node of five lost its peers, but clients could still reach it. 10 s later the master of their region was killed. The other three nodes were healthy, and named a stand-in.
go-redis, node-redis and redis-py completed no read and no write in 45 s, and ioredis got only `NOLEASE` and `TRYAGAIN`. A clean stop of the master did much the same. No answer was wrong, and no data was lost. The Go client was back in 1 s.

It takes a client that asks the sentinel of the node that is cut off. node-redis asks the first of its list that answers, and so may turn to it from a healthy one.

**Cause.** A sentinel that hears no majority believes neither a master's silence nor a refusal at its port (`peer.observe` in `api/sentinel`), so that it [moves no healthy master's clients](cut-off-sentinel-moves-a-healthy-master.md).
That has no limit in time. And since the sentinel goes on answering, no client asks another.

**What to do.** Stop the node that is cut off, or mend its links.

**Test.** `sentinel.TestASentinelThatStaysCutOffStopsNamingAMasterThatHasCrashed` is expected to fail.

**An attempt that we did not keep.** A sentinel that was cut off went on probing the ports of silent masters. If one accepted a connection during the cut and later refused one, the cut could not explain that.
The sentinel then answered `LOADING` to questions about that region, and left it out of `SENTINEL MASTERS`, which redis-py asks. It announced no new master.

In the tester's cases that worked. All four clients wrote again within 2.7 s of a crash, and within 7.4 s of the start of a clean stop. In three runs that went on to heal the cut, ioredis and node-redis with resending on
repeated writes only at the crash, as they do without the change.

But a sentinel cannot tell its own cut from a lost majority. We paused three voters of five, and then killed one of them, the master. The sentinels that were left answered `LOADING`, so clients had none to turn to.
Without the change, go-redis's calls fail at once: 597 did in 12 s. With it, only the 7 in flight failed, and no later call returned in that time. redis-py's reads hung too.

We also saw two risks, and ran neither. The change sends clients from one sentinel to another just when their guesses may differ, and such a move has no handover.
That is how [a returning majority](lost-majority-shuffles-masters.md) and [a healed sentinel](healed-sentinel-corrects-its-guess.md) make clients apply writes twice, which is worse than this bug.
And a firewall that closes the peer ports first and the client ports later would make a healthy master look dead.
The change would also miss a master that freezes, whose machine vanishes, or that dies as the cut begins.

**Not tried.** The sentinel could name the likely stand-in, but that is one more guess to correct without a handover. Or it could ask the other nodes' sentinel ports, and send clients away only if one of them has a lease.
That would tell a cut from a lost majority, but nodes would have to log in to each other's client side.
