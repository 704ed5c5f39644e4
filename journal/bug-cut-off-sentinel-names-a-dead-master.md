# A sentinel that is cut off keeps its clients at a master that then fails

Status: open.

Found by a tester of the clients, on real processes.

**How it shows.** One node of five lost its peers, but clients could still reach it. 10 s later the master of their region was killed. The other three nodes were healthy, and named a stand-in.
go-redis, node-redis and redis-py completed no read and no write in 45 s, and ioredis got only `NOLEASE` and `TRYAGAIN`. A clean stop of the master did much the same. No answer was wrong, and no data was lost. The Go client was back in 1 s.

It takes a client that asks the sentinel of the node that is cut off. node-redis asks the first of its list that answers, and so may turn to it from a healthy one.

**Cause.** A sentinel that hears no majority believes neither a master's silence nor a refusal at its port (`peer.observe` in `api/sentinel`), so that it [moves no healthy master's clients](bug-cut-off-sentinel-moves-a-healthy-master.md).
That has no limit in time. And since the sentinel goes on answering, no client asks another.

**What to do.** Stop the node that is cut off, or mend its links.

**Test.** `sentinel.TestASentinelThatStaysCutOffStopsNamingAMasterThatHasCrashed` is expected to fail.

**A fix that we have not tried.** After some seconds without a majority, a sentinel could answer `LOADING` for a region whose master it cannot reach, so that clients ask another. That announces no new master.
node-redis would also need its subscription closed. If no majority is left anywhere, all sentinels would refuse, and we have not tested how the clients come back from that.
