# A removed user went on reading, by taking its replies slowly

Status: fixed.

Found by a test of the node's limits by someone who did not write them.

**How it showed.** A user queued 600 `GET`s, and left their replies unread. It was removed. By taking a few replies at a time, it read values that were written up to 42 s later.

**The cause.** Rights were checked only on arrival. A reload closed the connection under its lock, which a write to a slow client holds for as long as that client likes.

**The fix.** A pending command keeps the login that allowed it. `checkRights` judges it again, without the help of the reload. This is all that outlives its arrival at a node's client ports:

| what waits | what ends it |
|---|---|
| a queued, parked or fetched command, and each attempt of a pop | `NOPERM` before it starts |
| a held or forwarded read, a scan, a blocked `XREAD` | `NOPERM` in place of its reply |
| a long reply from the stream | The connection closes between two pages. |
| a queued `CLIENT LIST`, `CLIENT KILL`, `SLOWLOG` or `INFO` | It goes by the user's rights at its turn. |
| subscriptions, tracking and caches | As before: the reload ends them, and needs no lock. |
| a removed user's connection | It is severed after 5 s, if it has not closed by then. |
| a write that is on its way to the log | Nothing. It cannot be taken back, so it gets its reply. |

**The test.** `server.TestNothingThatWaitsOutlivesItsRight` takes a right away in three ways, in the middle of 19 kinds of request. Each has a control that does see the later write. 40 cases failed before. `TestAQueuedCommandOutlivesTheLossOfAnotherRight` failed too. `TestARemovedUserThatDoesNotReadIsClosed` covers the last resort.

**The cost.** A few atomic loads for each command that waits. A script or a command without keys that is waiting at a reload gets `NOPERM` if its user has lost any right at all.
