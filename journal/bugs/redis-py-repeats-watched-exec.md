# With the documented settings, redis-py ran a watched transaction twice when its master froze

Status: fixed.

Found by a tester of the clients, on real processes.

**How it showed.** Forty buyers paid on fresh keys through redis-py 4.3's `transaction()`, and their master was frozen for 8 s. In two runs, 22 and 26 of about 1,160 purchases were paid twice. The application saw no error.

**Cause.** If the connection fails or times out during a watched `EXEC`, redis-py raises `WatchError`, as it does for a conflict. `transaction()` takes that to mean that nothing ran, and starts again at the new master.
Its `retry` setting does not reach that loop. The second try is a sound transaction with a watch of its own, so no server can refuse it. The settings of docs/clients.md were incomplete.

**Fix.** That page now has [a function, `watching`](../../docs/sentinel.md#watching-with-redis-py-43), to use in place of `transaction()`. It starts again only after a conflict, and reports any other `WatchError` as an unknown outcome.
An application that goes on using `transaction()` is as exposed as before, as it would be with Redis.
The first version of `watching` [left a failed `WATCH` on its pooled connection](failed-watch-stays-in-a-pool.md).

**Tests.** `compat.TestRedisPyRepeatsNoWatchedTransactionWhoseReplyIsLost` runs the page's text on the real client, and drops the reply to one `EXEC`. It fails if `watching` retries every `WatchError`, as `transaction()` does. It also checks that a conflict is retried.
With it, the tester's freeze repeated none of 1,062 purchases, while `transaction()` repeated 25 of 1,035.

**Cost.** The application sees an error where the client used to try again, also if the connection was lost before the `EXEC`. The guard goes by the text of the client's error. If that changes, conflicts become errors too, and nothing runs twice.
