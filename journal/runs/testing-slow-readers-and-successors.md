# Testing slow readers and successors

A second reader tried [finishing connections](../finishing-connections.md) on real processes, on a busy machine.

## Found, and mended

| fault | what it took |
|---|---|
| An outbox reused the shared text of a shortened reply as its buffer. That edge's later slow readers got another client's bytes, or zeros, for a reply. | `INCR; GET; GET`, read after its deadline. Default settings. |
| `redis-cli --pipe` failed after 2.75 s on a file of lower-case lines, which a24aee12 loads. It passed for an old go-redis. | 300,000 lines like `set k v` |
| A new edge let the old one go before its own last steps. If one failed, nobody served the port. systemd could also hear of it too late. | Output that nobody reads any more, or a full socket for notices |
| A reprieve outlasted its client's catching up, so a read long after could get `NOLEASE`. | A large read behind another reply: 1 of 200 |

Reading led to three, and a bulk load to the second. The load below found none.

## What stays

- **An evicted client loses what its pops took,** since an element counts as delivered once it is in the outbox. With 70 slow readers at an edge, for 64 reprieves, two runs lost 2 of 4,605 and 5 of 1,752 elements.
  They evicted 8 and 7 clients. With 55 readers none was evicted and nothing lost. It is [an open bug](../bugs/evicted-reader-loses-its-pops.md).
- **A file of lower-case arrays** for `redis-cli --pipe` has the bytes of go-redis 8, and needs `timeout=0`. That is by reading.

## Tried, with no find

- 70 slow readers at an edge and at a node, with and without TLS: RESP2 and RESP3, `TAGGED`, `MULTI`, pops, messages and invalidations. No reply was torn or misplaced, no write's was shortened, and no write or element came twice.
- Two successors in turn under load, with and without TLS, with repeated signals and the leader killed. No connection was refused, and nothing was lost or repeated.
- 177,531 reads at an old and a new edge, mostly from their caches, beside writes through both and at a node. None was stale.
- go-redis loads of up to 400,000 `SET`s in one pipeline, redis-py, `redis-benchmark` and `perch import` through an edge work, as at a24aee12. One of 750,000 took over 5 s and failed at both.

## The replaced tests

`server/patience_test.go` was less strict in two ways, and both are back: the sweep of pops behind a wait, and a patient client that is held up for 4 s.
The sweep allows refusals from 3 s of 5, and not from up to 4.25 s, and leaves out pops of 1 ms. A client that outwaits its library's time-out is now refused unless it states its own. Both follow from the new rule.

## The two costs that stay

- **`TRYAGAIN` for 9.5 s at a stop:** the argument holds. The edge cannot see whether a client reads small replies. By reading, a successor only puts that off by a minute, if the connection is busy.
- **Exceeding `--buffers`:** it shows that the reserve is needed, but not that it must lie outside the flag. It could be counted within, with a larger default and minimum. That would change the figure and not the memory.

## Not tried

A running systemd; redis-py 6 to 8 themselves (4.3 stood in, with their greeting); a slow reader at a node that stops; a node's deadline for pops during a real takeover.
