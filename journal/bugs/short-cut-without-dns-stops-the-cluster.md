# Without DNS, a cut of 2 s stopped the cluster

Status: fixed.

Found by replaying other systems' bug reports.

**How it showed.** Peers were listed by host name, and the DNS server went silent. After a cut of 2 s, reads and writes were refused for all 20 s watched, although no address had changed.
With DNS up, service came back 4.5 s after the cut, against 0.3 s with IP addresses. DNS that took over 1 s made `perch status` call every node dead, and over 2 s kept the Go client from ever connecting.

**Cause.** Every dial looked the name up anew, within the dial's own time limit. Go's resolver also merges look-ups of one name, so all redials waited 5 s for one query that the cut had lost.

**Fix.** Peers, the operator's commands and the Go client all dial through `sys/tcp`.

| case | what happens |
|---|---|
| DNS is healthy | Each name is looked up at most twice a second. A dial waits for that, so it follows a changed address. |
| DNS is slow, silent or says that the name is gone | After 100 ms the dial goes by the last answer, beginning with the address that last worked. |
| A query is lost | A retry goes out after 0.5 s, on a resolver of its own. The first look-up is left to finish, in case DNS is only slow. |
| A command or client starts while DNS is slow | Its time limits start once the name is resolved, or half of the cluster's names are, or after 12 s. |
| A node starts while DNS is down | It dials each peer at the IP address from which that peer called, until DNS answers. The handshake checks whom it reached. |

**Not chosen.**
- Always dial the old address first, and look up only when that fails. Where addresses are reused, as with pods, a client could stay with another cluster's node.
- Keep an old address as a last resort after DNS has named a new one. The same risk.
- Save addresses in the data folder. It would help only when all nodes restart during an outage of DNS.

**Tests.** `transport.TestAPeerIsRedialledWithoutDNS`, `TestANodeThatStartsWithoutDNSCallsBackThePeersThatCallIt`, `admin.TestAnOperatorReachesANodeThroughSlowDNSAndThenWithNone` and
`client.TestAClientConnectsThroughSlowDNSAndReconnectsWithNone` failed before. They and the tests of `sys/tcp` use the server in `lab/dnstest`.

**What remains.** A process that has never resolved a name, and that nobody calls, needs DNS: a new command, a new client, or a cluster of which every node restarts.
