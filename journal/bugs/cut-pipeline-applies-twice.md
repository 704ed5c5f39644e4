# A pipeline that is cut applies its writes twice

Status: open.

Found by testers of several releases. This is what the fixes for [long pipelines](stopping-edge-cuts-a-long-pipeline.md), [stalled ones](stop-repeats-a-stalled-pipeline.md) and [unread replies](closed-connection-loses-its-last-replies.md) have left. [The guarantees](../../docs/guarantees.md#what-no-system-can-avoid) list the cases.

**How it shows.** A client that resends has no tokens, and its connection ends after some of a pipeline's writes have run. At a clean stop it has stalled, sent for too long, or read nothing. With no fault, its own time-out is shorter than Perch assumes, or its pipeline was slow to arrive.

**Cause.** The copy has the bytes of a new pipeline, and may come to any node or edge.

**Mended: go-redis without a name, at a stop.** Version 8, and 9 with `DisableIdentity`, got no farewell, since libraries that look like them [crash at one](farewell-crashes-other-clients.md). If such a client is still sending, or has stated its time-out, it now gets an error that ends in a bare line feed. go-redis fails at that without a retry, and the others never see a whole reply.
The tests are `server.TestGoRedisWithoutANameResendsNoPipelineThatAStopCuts`, with the real library, and `edge.TestAStopThatCutsAPipelineWarnsAClientThatOnlyLooksLikeGoRedis`, each with a mutant.
The cost falls on idle connections that have written and state a time-out: with go-redis 8, or over TLS, the next command on each fails after a stop, with no effect.

**Still open:** other libraries without a name, a client that goes on sending after the connection has lingered, one that reads nothing, and any time-out that is not as Perch assumes. None of these designs was built:

| design | what stands against it |
|---|---|
| Log a fingerprint of each pipeline that a stop cuts, and refuse its copy for 30 s. | It could work, since a stop can wait for that write before it closes. But every node must then match the start of every pipeline that writes, and the cut one's end has never been seen. A pool that sends the same `INCR` all day would be refused everywhere for those 30 s. |
| The same, when the client cuts. | go-redis sends the copy within about 20 ms, and the fingerprint takes a write's time. Only a table in the same process would be in time, and only if that noticed the hang-up first. |
| Send a farewell that redis-py heeds to every client without a name. | It reads only whole lines, and those crash idle clients that look the same. |
| Wait longer. | [That was tried](closed-connection-loses-its-last-replies.md), and moves the limit. |

The first two together would cover a stop, and a client with one address. Neither is shown to be impossible.

**Test.** `edge.TestAStopCutsNoPipelineOfAClientWithoutAName` is expected to fail.
