# A blocking pop can lose its element in an outage that outlasts its time-out by 9 s

Status: open. It is what [an earlier fix](edge-drops-a-popped-element.md) left.

Found by the author of that fix, from its design.

**How it shows.** An attempt of `BLPOP jobs 1` enters the log, and no node learns its outcome for 11 s. The edge replies `UNKNOWN` after 10 s. The element has left the list, and no client gets it. The Go client has the same limit.

**Cause.** The sender asks for the outcome only until `once.PopGrace` after the pop's time-out, since go-redis gives up a second later.

**What to try.** Waiting longer helps only clients that wait too. To push the element back would be a write that nobody sent, out of its order. Meanwhile a time-out of 0 avoids the limit, and `BLMOVE` keeps the element in a second list.

**Test.** `relay.TestAPopLosesNothingInAnOutageThatOutlastsIt` is expected to fail.
