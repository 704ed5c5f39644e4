# A flood of TLS hellos can evict a caller at the same address

Status: open.

**How it showed.** A port's lobby tells callers apart only by their address, and by whether a whole hello has come. If a flood shares both with a caller, as behind a load balancer, the caller is closed
once as many hellos have followed its own as the lobby has places. Connections that have logged in are not touched.

We showed this on the lobby alone. On loopback, where a handshake is quick, the row `client-hellos` of `TestAbuse` passed. [strangers.md](strangers.md#one-lobby-for-three-ports) has a run in which 14% of slow callers were evicted.

**The test.** `lobby.TestAFloodOfHellosSparesACallerAtItsAddress` is expected to fail.

**No fix was tried.** Until its handshake ends, nothing tells the caller from the flood. Keep the ports behind a firewall, or let the balancer pass on its callers' addresses as the source of its packets.
