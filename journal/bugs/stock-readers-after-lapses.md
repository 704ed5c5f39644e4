# After lapsed leases, three stock clients failed reads or stayed in another region

Status: fixed.

Found by the developers, when they repeated the tests beside load.

Each showed in [20 runs of their tests beside load](flaky-tests.md#twenty-runs-beside-load), with the settings of docs/clients.md. No answer was wrong. Each fix is a change to those settings, so applications must copy it.

| how it showed | cause | fix | test |
|---|---|---|---|
| One client read at a stand-in for 2 minutes, of which the last 90 s were calm. By the roster's changes it was rueidis. | rueidis unsubscribes each time that it asks a sentinel, so it can miss an event. We did not see it miss one, but hiding one gives the same picture. If its connection is closed, it dials the same node again. | `TopologyRefreshInterval` is 15 s. | `TestRueidisComesHomeAfterItHasMissedAnEvent` |
| go-redis over TLS failed up to 63 reads with `EOF`. | Over TLS it cannot see that a node has closed an idle connection, and it tries only four. A pool that has once been deep can hold hundreds. | `reading` also tries again after `EOF`, at most once for each connection of the pool. | `TestGoRedisReadsThroughAPoolOfClosedConnections` |
| node-redis failed up to 47 reads with `Socket closed unexpectedly`. | By its source, it resends no read when a replica hangs up. A node does that to readers that stay once it is off the list. | `reading` sends those again too. | None brings this about on purpose. |

Both tests failed with the old settings. A read that is sent again in these ways still fails the test of a clean stop, as it did before.

**The cost.** Each rueidis client asks a sentinel every 15 s. By its source, it acts on no event while such a refresh waits for a frozen master, so its reads may then wait out the freeze.
A go-redis read that meets many closed connections waits through the pauses between its retries.
