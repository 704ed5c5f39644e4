# An edge answered reads after the time-out that their client had stated

Status: fixed.

Records of real processes had long shown that about one request in a thousand at edges took over 3 s. Two records with shares, on two crowded cores, were traced. The second noted each late request's pipeline and its connection's name.

| late requests in the second, of 55,398 | count | worst | |
|---|---|---|---|
| on one connection without a name, which had sent a pipeline of 315 | 325 | 23.8 s | The manual allows it. In the first record such a pipeline took 29 s, since each of its scripts took a write's time. |
| on connections named `timeout=5s` | 184 | 5.5 s | It allows 4.5 s. |
| on connections named `timeout=3s` | 204 | 5.6 s | It allows 2.75 s. |

The judge knew neither exception. No other connection was late.

**Cause.** A stated time-out gives any pipeline its time afresh with each reply. Only a pipeline that had written also had a deadline. So reads on a connection that said `timeout=3s` could take longer than on one that said nothing.

**Fix.** Those renewals end half a second before the stated time-out, counted from each command's arrival. redis-py 6 and 7 keep them, since their time-out is between replies.

**Test.** `relay.TestReadsGetMoreTimeOnlyWithinAStatedTimeOut`, with a mutant.

A third record, with the fix and the second's seed, had 153 late of 51,976. Those on connections named `timeout=5s` took at most 4.52 s. Two of the other three connections were late from a `KEYS` on, for up to 4.3 s, and one had two replies after 3.13 s, which was not traced.
That record's judge also missed ten jobs. A `DEL` had cleared their key just after an outage of 30 s, and it allows only 20 s for that.

**What is left.** A long pipeline still has no limit, and a shared connection that is far behind [looks like one](../runs/tracing-late-and-repeated-requests.md#requests-with-no-reply-for-40-to-100-s).
