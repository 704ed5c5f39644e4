# A refusal made a stock client resend a pipeline of which a late part had run

Status: fixed.

Noted by the developers, and shown by the review that listed the bugs of 580e070.

**How it showed.** The first write of a pipeline got `TRYAGAIN`. The packet with the second came 200 ms late, and that write ran. A client with go-redis's rule
sent both again, so the `INCR` counted twice, with no error.

**Cause.** A refusal covered the rest of its pipeline only until the client had paused for 10 ms. No pause is long enough for every packet.

**What the clients resend on.** We read their sources.

| client | resends a whole pipeline after an error |
|---|---|
| go-redis 9.24 | if the first reply begins with `TRYAGAIN ` or `LOADING `, the space included |
| redis-py 4.3, if retries are on | if any reply's first word is `LOADING` |
| rueidis 1.0.80 | after `LOADING`, but only if every command is a read, or is marked as safe to retry |
| ioredis 6.2, node-redis 6.4 | we found no such rule outside cluster mode |

**Fix.** Those clients are never sent those words on the client port (`server/refusals.go`), so no timing can make them resend. go-redis gets a tab after `TRYAGAIN` in place of the space.
An untagged write gets `TRYAGAIN` in place of `LOADING`. As a second line, for an application that resends whole pipelines itself, a refusal now stands for 250 ms, which outlasts one lost packet.
That second line is still a timer, and it alone is what quiets the script that first showed the bug, which is not go-redis and looks only at the first word.

**Tests.** `server.TestGoRedisResendsNoPipelineHoweverLateItsPackets` drives the real go-redis, and sends the second packet only after the refusal has arrived.
`TestOnlyATaggedWriteIsRefusedWithLoading` holds the rule for redis-py. `sim.TestARefusalCoversItsPipeline` has two more cases, with a lost packet. Each guard has a mutant.

Three tests changed. `TestGoRedisAppliesNoPipelinedWriteTwice` relied on go-redis's own resending: it now demands the refusal, resends itself, and demands the same count.
`TestFailures` and `TestARefusedWriteTakesItsPipelineWithIt` expected `LOADING` for an untagged write, and now expect `TRYAGAIN` with the same reason.

**Cost.** The last reply of a refused untagged pipeline takes 250 ms, where it took 10 to 20. A connection that many callers share, and that is not busy, loses up to 250 ms of writes at a refusal.
go-redis no longer retries a refusal by itself on the client port, even of a single command, and `redis.IsTryAgainError` does not know it.

**Not chosen.** Another code for all clients would break scripts that go by the first word. `UNKNOWN` would hide that the write had no effect. Closing the connection after
a refusal makes go-redis resend too, with any earlier write of the pipeline that did take effect.

**Second reading.** We traced every place that makes a `TRYAGAIN` or `LOADING`, and each on the client port passes through the new wording. go-redis 8 sends no `HELLO`, so it keeps the space,
but its source resends no pipeline for an error in a reply. The three changed tests are as strict as before. The case that first showed the bug stays quiet.

**Can the timer go?** We looked again, and found no way. After a refusal, a write may be the late end of that pipeline or the start of the next, and the bytes are the same.
Refusing it for ever would end a pooled connection's use, and a [farewell](clean-stop-repeats-pipeline.md#the-farewell) at each refusal would turn an overload into a storm of new connections.
No stock client depends on the timer. The script stands for an application that resends commands which were not refused, and docs/commands.md tells it not to.
ioredis also opens with `hello` in lower case, and used to get the tab. It is now told apart by its name.
