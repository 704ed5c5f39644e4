# A farewell that was meant for go-redis crashed other clients

Status: fixed.

**How it was closed.** Only a library that gives its name, and is known to bear it, gets a farewell: see [closing a connection](../closing-a-connection.md). `server.TestNoClientGetsAReplyThatItDidNotAskFor` tries each of these openings under each way of parting.
The rest of this page describes the code of 4277865, and the patches before it.

Found by the developers, while they mended or reread related code.

**How it showed.** Real clients each sent one `incr` in lower case and then idled, and their node got SIGTERM. No sentinel had been called. These ended with an uncaught exception:

| client | with 5f1066c | with the first farewell for go-redis 8 | now |
|---|---|---|---|
| ioredis 4.31, 5.6 and 5.11, with no ready check, name or `error` listener | lives | crashes | lives |
| node_redis 3.1 with no ready check, even with a listener | lives | crashes | lives |
| node-redis 4.5 after `sendCommand(['incr', …])`, even with a listener | lives | crashes | lives |
| ioredis 6.2 with `disableClientInfo` and no listener | crashes | crashes | lives |
| the same with no ready check | crashes | crashes | crashes |

**The cause.** A node guesses that a client is go-redis from its lower case, and ends its connection with [a farewell](clean-stop-repeats-pipeline.md#the-farewell). To an idle client that is a reply which it did not ask for.

**The fix.** Where the guess rests on a write's spelling, or the client has also sent `INFO` or an unknown name, the farewell is one error that ends in a bare line feed.
go-redis reads up to a line feed, finds no carriage return, and fails without a retry. The others wait for the carriage return, and see only that the connection ends.

**The tests.** `server.TestAClientThatOnlyLooksLikeGoRedisGetsNoReplyThatItDidNotAskFor` fails without the fix. `TestGoRedisResendsNoPipelineAfterAnUnfinishedFarewell` has the real go-redis 9 read the line.
The tests that play go-redis 8 now expect `UNKNOWN` in place of `READONLY`, and are otherwise as they were.

**The cost.** go-redis 8 no longer retries the next command on such a connection, even a read. That command fails, with no effect. So it does for go-redis 9 with `DisableIdentity` over TLS, on a connection that has sent `INFO`.

**What is left.** The last row opens exactly as go-redis 9 does with `DisableIdentity`. The unfinished line would spare it, but would fail a read on each idle TLS connection of that go-redis.
An `error` listener or either default setting avoids the crash. `TestAClientThatOnlySaysHelloGetsNoReplyThatItDidNotAskFor` is expected to fail.
