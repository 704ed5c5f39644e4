# A flood of TLS hellos can evict a caller at the same address

Status: an assumption. [The guarantees](../../docs/guarantees.md#what-no-system-can-avoid) state it.

Found by the developers, who had noted it before this list of bugs was begun.

**How it showed.** A port's lobby tells callers apart only by their address, and by whether a whole hello has come. If a flood shares both with a caller, as behind a load balancer, the caller is closed
once as many hellos have followed its own as the lobby has places. Connections that have logged in are not touched.

We showed this on the lobby alone. On loopback, where a handshake is quick, the row `client-hellos` of `TestAbuse` passed. [strangers.md](../strangers.md#one-lobby-for-three-ports) has a run in which 14% of slow callers were evicted.

**Test.** `lobby.TestHellosAtACallersAddressMustRefillTheLobbyToEvictIt` holds the bound.

**Why no rule in the lobby can fix it.** Until its handshake ends, a caller has sent only a hello, and a flood can send copies of that very hello. Each connection needs a descriptor for a round trip.
If more of them come in that time than the lobby has places, some must be closed or kept out, and the caller is as likely to be among those as any copy.
A rule can only move the loss about. The first test's caller comes first, so refusing newcomers would pass it, and would then shut out every caller that comes during a flood.

**What we tried.** We played three rules in a model outside the project: 1,024 places, callers with a round trip of 200 ms, and hellos at random times that never finish. These are the callers that got in.

| a full lobby closes | 1,000 hellos a second | 4,000 | 10,000 | 20,000 |
|---|---|---|---|---|
| the oldest, as now | 100% | 100% | 0% | 0% |
| one at random | 84% | 49% | 15% | 2% |
| the oldest if it has had 500 ms, and otherwise the newcomer | 100% | 54% | 22% | 10% |

Neither of the others comes near 99% where the present rule fails, and both fail under floods that it withstands. So we changed nothing.
To stop accepting would move the queue into the kernel, where callers from other addresses, who are safe today, would wait too.

Keep the ports behind a firewall, or let the balancer pass on its callers' addresses as the source of its packets.

**Second reading.** The argument holds for the lobby: callers that have sent the same bytes from the same address cannot be told apart, and the places are finite. We found no small fix.
It is a limit of any port with a bounded number of connections, and [security.md](../../docs/security.md#what-this-does-not-cover) states it as one.

**What another design could do.** The argument is about the lobby alone. A balancer knows each caller's address, and can pass it on by the PROXY protocol, which Perch does not read. So another system could spare these callers.
