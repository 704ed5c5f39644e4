# An edge spelled `TRYAGAIN` so that redis-py did not know it

Status: fixed.

Found by a reader of the edge's code.

**How it showed.** redis-py picks an exception by an error's first word, up to a space. An edge put a tab there, so a program got `ResponseError` where a node gives `TryAgainError`.

**Cause.** The tab keeps go-redis from resending a pipeline. The rule was written twice, and the edge's copy gave it to every library.

**Fix.** Nodes and edges share `profile.Profile.Refusal`.

The same reader doubted that Jedis needs no setting. Its FAQ gives a default time-out of 2 s, below the 3 s that the manual asks for, so the manual now says to raise it. Jedis was not run.

**Test.** `edge.TestARefusalIsWordedAsANodeWouldWordIt`. The test beside it, of a refused transaction, now greets as go-redis.
