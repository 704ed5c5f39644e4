# With Multipath TCP allowed, the limit on unsent replies did nothing

Status: fixed.

Found by replaying other systems' bug reports.

**How it showed.** With `net.mptcp.enabled=1`, the kernel held 3,712 KiB for each client that did not read, outside `--memory`. The limit is 256 KiB.

**Cause.** Since Go 1.24 a listener uses Multipath TCP where it can. We set `TCP_NOTSENT_LOWAT` on the listener, and its connections did not inherit that. Our machines have Multipath TCP off, and no test read an option back.

**Fix.** `sys/tcp` listens and dials with plain TCP only. Setting the option on each connection was the other way. But the peers' buffer must be set before the handshake, and lanes steer by `TCP_INFO`, which describes one path.

**Every option on a TCP socket is now read back.**

| socket | options | test |
|---|---|---|
| accepted at the client, replica and sentinel ports | `TCP_NOTSENT_LOWAT` | `node.TestSocketOptionsTakeEffect` |
| accepted at the peer port | the receive buffer, and `SO_RCVLOWAT` back at 1 | the same |
| accepted at all five ports, and dialled | the protocol, `TCP_NODELAY`, `SO_KEEPALIVE` | the same |
| a dialled lane | `TCP_USER_TIMEOUT`, `TCP_CONGESTION` | `transport.TestEveryLaneHasItsSocketOptions` |
| an accepted request for a snapshot | `TCP_CONGESTION` | `transport.TestASnapshotIsSentWithBBR` |

`node.TestSocketOptionsTakeEffectWithMultipathTCP` repeats the first in a network namespace that has Multipath TCP on. Before the fix it read -1 for the limit at all three ports, and 0 for `SO_RCVLOWAT` at all five.
It needs root, and is skipped otherwise. No other option was found to be lost. Nothing was read back on macOS.
