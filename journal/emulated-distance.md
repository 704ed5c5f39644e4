# Emulating distance and faults on one machine

These proxies are the default. Where packets must be lost, [they are emulated](emulated-packets.md).

## The problem
`perch dev`, `perch bench` and `perch verify` need five regions on a laptop, with no root. The write target leaves 35 ms
above the floor for three one-way trips and everything else, so an emulator that is a few milliseconds late on each trip
would spend a good part of it. And what is measured must be the binary that ships, so the server gets no switch for
distance or faults.

All figures are from a shared 32-core Linux virtual machine with other builds running (load average 2 to 6). Each cell
lists three runs. `BenchmarkProxy` in `internal/lab/wan` and `BenchmarkSync` in `internal/lab/devcluster` repeat them.

## A proxy for each ordered pair of nodes
Each node has its own copy of the cluster file, in which its peers' addresses are TCP proxies. Two alternatives were ruled
out without measuring: `tc netem` needs root and Linux, and a delay inside the transport would be a switch in the server.

It asks one thing of the server: a node dials a peer at the address in *its own* file.

### Waking on time
An idle Go process waits in `epoll_wait`, whose timeout is in whole milliseconds. A `timerfd` in the same poller is not
bound by that. Lateness of a 100-byte message every 4 ms or so, over a 150 ms link, in µs:

| timer | p50 | p99 |
|---|---|---|
| `time.Sleep` | 1,026 / 989 / 950 | 5,816 / 5,662 / 6,645 |
| `timerfd` (chosen) | 368 / 461 / 420 | 4,567 / 6,905 / 6,675 |

The timer made no difference to p99, so the benchmark gained a direct connection for comparison. That has a tail of
milliseconds too: much of it is the machine's. In µs, at steady rates, on one connection:

| load | proxied p50 | direct p50 | proxied p99 | direct p99 |
|---|---|---|---|---|
| 300 messages/s | 252 / 243 / 335 | 112 / 65 / 95 | 2,988 / 9,040 / 4,461 | 4,367 / 1,502 / 1,610 |
| 100,000 messages/s | 1,172 / 458 / 196 | 21 / 37 / 28 | 8,379 / 5,480 / 2,475 | 1,361 / 4,146 / 3,180 |
| 100 MB/s | 238 / 272 / 507 | 125 / 69 / 79 | 2,587 / 3,671 / 5,769 | 4,287 / 3,288 / 2,181 |

So the median is well under a millisecond in all runs but one, and on this machine the p99 is not. Flat out, one connection
carried 273,000 to 288,000 small messages a second, or 182 to 208 MB/s, which is about what its 32 MiB window allows.

### Where it differs from a real network
- Under heavy traffic the jitter tends to its maximum, because a stream stays in order and so waits for its latest draw.
- A lost packet holds up its stream for a round trip after the next data is sent, or after 200 ms if there is none. The
  congestion window does not shrink, so a lossy link keeps far more bandwidth than a real one would.
- A cut holds data, and the end of a connection, until one trip after it heals. Real TCP backs off, and may take seconds
  longer to notice. A real one-way cut also stops acknowledgements, and so in time the other direction; this one does not.
- `connect` always succeeds at once. A dead peer shows as a connection that closes a round trip later, and a cut as one
  that stays silent. The kernel's keep-alives never fail, since the proxy answers them.

## A slow disk
A seccomp filter sends each `fsync` and `fdatasync` of a node to the host process, which lets it go on after the delay.
The first plan was a wrapper that installs the filter and passes its descriptor back. None is needed: a filter belongs to
a thread and children inherit it, so the host installs it on the one thread that starts the node. `ptrace` was not tried,
since it would tangle with the `SIGSTOP` that pauses use; nor was `LD_PRELOAD`, since Go makes its own system calls.

The filter cannot be added to a running node, so it is always there. A one-byte write and `fsync`, with no delay, in µs:

| | without the filter | with it |
|---|---|---|
| as built | 174 / 300 / 146 | 436 / 459 / 340 |
| with `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP` | 245 / 224 / 192 | 580 / 362 / 411 |

The guess that synchronous wake-ups would remove the cost was wrong, so they are not used. It is about 0.2 ms (0.4 ms in
the worst run seen), against a write of 265 ms, so the filter is on unless `Options.NoSlowSync` is set.

## A starved node
Only root can undo `nice`. So the node is confined to one core, which it shares with 24 busy loops; its owner can undo both.
An HTTP request to a trivial stand-in for a node took 1 to 3 ms before, 1 to 51 ms (median 11) while starved, and 1 to 3 ms
after. A node with real work to do has not been measured.
