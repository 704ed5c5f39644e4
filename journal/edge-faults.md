# Faults at the edge, from other systems' bug reports

Others' reports, replayed against a24aee12, gave these. Each test is in `lab/bubble/cluster/edges_test.go` unless it is named, and failed before its fix. Figures are from real processes on four busy cores.

| fault | before | after |
|---|---|---|
| A pause of 0.3 s, with 1,000 subscribers and TLS | 8,000 to 35,000 dials, and up to 452 closed | 345 dials, none closed |
| Five changes of channel a second | closed after 2.8 s | open after 30 s |
| A firewall forgets its table | 15 s of `NOLEASE` | 0.5 s, and no error |
| One byte, beside 20 readers of 1 MB | 26 to 54 ms | 0.8 ms |
| Subscriptions with 32 GiB | 41,200 | a million by arithmetic; 100,000 tried |
| 5,000 patterns that begin alike | `PUBLISH` said 0 for 34 to 39 of 50, and a burst closed the subscriber | exact, and open |
| The region's nodes take no more connections | `TRYAGAIN` for pipelines | they go to another region |

## The storm

All feeds left a suspect node at once, and their handshakes made the next one suspect.

| option | verdict |
|---|---|
| One line for all subscribers of a login, and a hub at the edge | It would also make fan-out cheap. But tracking, `NOLOOP` and rights are each one connection's, and one stuck line would stop all. Not built. |
| More patience | Every message then waits that long for a frozen node, and a longer pause starts the same storm. |
| Sixteen turns that end after 25 ms | Our first. It is a rate of 640 a second, which a starved node does not reach, so it would not have adapted. |
| **Sixteen turns, each held until its move ends** | Chosen. Only a move to another region ends its turn after 25 ms. A feed keeps its old line until it has a turn, so after a brief pause most never move. |

A feed's patience doubles with each move, up to 0.8 s. A subscriber is closed only once it has tried every node that is well, and its wait for a turn does not count.

## The unsubscribes

A look that found the socket empty forgot its own time. The next input was then dated as the last command before it, so the date never advanced.

## Dead sockets

| option | verdict |
|---|---|
| Close a socket after 1 s of silence | Every frozen or overloaded node would get all its writes again, and its lines would be cut for nothing. |
| `TCP_USER_TIMEOUT` | It misses a proxy that acknowledges, and ends connections to a node whose window is only full. Not built. |
| **After 300 ms, dial a second socket and send `PING`** | Chosen. If that is answered and the first stays silent for 150 ms more, the first is dead, and the node's lines are taken to be too. |

A node may leave a `PING` unread behind many writes, so the wait grows with what was sent before it. It is 1.2 s longer if the other machine has acknowledged everything, and the lines then stay: an overloaded node that greets newcomers must not get all their writes again. Any byte now counts as a sign of life, where only a whole reply did.
Left: if only one line is forgotten, a pipeline leaves it after 1.3 s and a subscriber after 3 s, as before.

## Large replies

| option | verdict |
|---|---|
| Go by the application's connection, or by the look of the key | A small read that is taken for large waits behind the large ones. Not built. |
| Remember each command and key whose reply was large | Kept, and it is all that a write can have. Alone, it misses many large keys that are each read once. |
| Replies in interleaved pieces | A new framing for every reply, at both ends. Not built. |
| **The node answers `LARGE` on a shared connection, and the client asks again on another** | Chosen. The first read of such a key is built twice, and takes one more round trip. |

If the other connection cannot be had, the client turns that off. Replies that were held or forwarded are not turned away, since they would cross the world twice.

## Stuck replies

One client reads 1 MB a hundred times a second, while 400 others connect within 2 s, ask for it, and never read. The node has 1 GiB. This is the first client's slowest read:

| the others | before | after |
|---|---|---|
| ask a node | 264 ms, for each of them | 126 ms |
| each ask an edge once | 9 errors | 17 ms |
| each ask an edge 100 times | `NOLEASE` after 2.8 s | 270 ms |
| subscribe at an edge, and get 22 MB a second | 1.4 s for a message on another channel | 104 ms |

- A node that had no room waited 250 ms for each reply, and only then dropped the worst client. An edge's large replies share a connection, so they came four a second. A client that has taken nothing for 250 ms is now dropped at once.
  The age of its reply alone would not do, since slow readers would then lose connections that they used to keep.
- An edge evicts after 1 s. Meanwhile a client that has taken large replies before may go beyond `--buffers` by up to 64 MiB. Any other's lone read is sent again, for up to 2 s.
- At an edge, only a feed whose own client is behind waits for the others to be shed.

Left: stuck clients that fill a node's room in under 250 ms still delay large replies, by less than that. At a node one goroutine hands out all messages, so a new set of stuck subscribers still delays them once, by 0.3 s.
To cut that we would have to judge a subscriber in under a second, which a burst for thousands on a busy machine does not allow.

## Patterns

Those that begin alike were tried one by one, and those beyond 64 KiB of work were taken to match. An index by their ends would miss `*:player:17:*`.
Each pattern of a crowd now has a Bloom filter of the pairs of bytes that it needs, and a channel that lacks one is ruled out in a few instructions. `PUBLISH` counts with 16 times the hub's budget.
`TestOverlappingPatternsDoNotHoldUpOthers` had `?z17` as a pattern that costs much and never matches. That is cheap now, so it has `?[z17]`.

## The Unix socket

- Its mode is 0666, which is what a port on loopback allows. With 0660 every application would need the edge's group, and the folder can narrow it anyway.
- The file is never removed at exit. tableflip would remove it, also in a successor that fails to start, while the old edge still serves. A start removes it only if nobody listens.
- It has no resets, so a client that had gone passed for one that had only closed its sending half. `POLLHUP` tells them apart.
- It holds about 200 KB, or 280 small writes, where a port holds megabytes. So a client that writes each command by itself, and reads no reply until 64 MiB wait, is not recognised as stuck unless its library resends.
- A lost watch is held against the same address. Unix clients count as the edge's own machine, as those on loopback do.
