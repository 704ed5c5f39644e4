# Finishing connections

**The problem.** When Perch closes a connection with writes unanswered, a stock client sends them again. That happened to [a slow reader](bugs/closed-connection-loses-its-last-replies.md),
and to [a pipeline that was still arriving](bugs/stopping-edge-cuts-a-long-pipeline.md) when its edge was restarted.

**Not built: fingerprints.** A review proposed to log a hash of each cut pipeline, and to refuse its copy anywhere for 30 s. That is [recognition by bytes](pipeline-deadline.md) again, with an entry in the log for each close.

## Slow readers

Most of what such a client is owed is the replies to reads, which it can ask for again. So it gets a *reprieve* before it loses its connection (`api/slowreader`):

1. Replies to reads of over 512 bytes become short errors, until it has caught up. An edge also replaces those in its outbox. A node has none waiting, since it builds one large reply at a time.
2. The limit of 256 KiB on the socket's unsent bytes is lifted. The kernel then takes the reply that has begun, and the short ones behind it, and goes on sending after a close.

Neither is enough alone. With the first only, the reply that has begun still blocks all behind it. With the second only, the next reads fill the socket again. Each has a mutant.
In the test, 400 reads of 100 KiB stand between two writes, and the client reads only after the edge has closed. It lost the second write's reply before, and gets all 402 replies now.

The kernel's memory is shared with the peers' sockets, so a process grants 64 reprieves at a time, of up to 4 MiB each, and only to connections that have written.
What is left is a client whose writes' replies outgrow that, or a begun reply that does. A reply cannot be cut short once its length has been sent.

**A wrong guess.** Progress was judged by the socket's count of unacknowledged bytes. On simulated time a steady reader behind a full buffer showed the same count at every look, and was cut off. An edge now also counts each 128 KiB that it has written.

## A successor

On SIGUSR2 an edge starts its successor by `cloudflare/tableflip`, which passes the listening socket on. The old edge is then in no hurry, and serves its connections as usual for a minute.

With 32 go-redis callers writing throughout, none of 75,575 pipelines failed or repeated. Each caller was held up once for over 1 s, which is what the old edge's final stop does. A stop and a start failed 180 of 6,938. Each was run once.

| option | why not |
|---|---|
| `SO_REUSEPORT`, and a second `perch edge` | Connections in the old socket's queue are reset. An edge that is started twice by mistake would share the port in silence. |
| systemd's socket activation | It closes the gap, but new clients wait while the old edge stops, which may take longer than their time-out. |
| Passing the open connections on | TLS, watches, transactions and writes in doubt would have to move too. |

Closing the old edge's listener as at a stop would also have ended the dating of its connections' input, so that applications' own `ONCE` tokens became too old within the minute. It closes only the socket.

**Not tried:** the unit under a running systemd. The test stands in for its socket of notices, and `systemd-analyze verify` reads the file.

## Two costs that stay

- **A nameless shared connection gets `TRYAGAIN` for 9.5 s at a stop.** Its bytes are those of a long pipeline of an unknown library. To go back to 3 s would trade a refusal for a repeated write.
- **An edge can exceed `--buffers`,** by 128 MiB for replies to writes that would otherwise be repeated, and by four replies to writes of up to 32 MiB.
  Those may be the only copy of a script's data. A hard limit must drop them, or hold back every write for the largest reply that it could have. [The settings](../docs/settings.md#flags) give the total.
