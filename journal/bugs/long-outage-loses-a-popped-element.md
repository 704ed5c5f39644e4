# A blocking pop can lose its element in an outage that outlasts its time-out by 9 s

Status: fixed. It is what [an earlier fix](edge-drops-a-popped-element.md) left.

Found by the author of that fix, from its design.

**How it showed.** An attempt of `BLPOP jobs 1` entered the log, and no node learned its outcome for 11 s. The edge replied `UNKNOWN` after 10 s. The element had left the list, and no client got it. The Go client had the same limit.

**Cause.** The sender asked for the outcome only until 9 s after the pop's time-out, since go-redis gives up a second later. That error saved go-redis nothing, and cost every more patient client its element.

**Fix.** The limit is gone. An edge asks for as long as its client stays connected, and the Go client until its context ends. To push the element back instead would be a write that nobody sent, out of its order.

**Test.** `relay.TestAPopLosesNothingInAnOutageThatOutlastsIt` failed before.

**Cost.** A pop that is in doubt can outlast its time-out by the whole outage. Give the Go client's a context with a deadline if that matters more than the element.

**What no sender can do.** A client that hangs up loses the element, as it does with Redis, and so does one whose edge is stopped in the outage. Nodes keep a reply for 30 ticks, which stand still while no majority answers. An edge that is cut off from a *running* cluster for those 150 s gets `UNKNOWN too old`. `BLMOVE` is safe in all three cases.
