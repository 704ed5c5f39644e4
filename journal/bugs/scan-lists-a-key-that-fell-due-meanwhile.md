# A scan listed a key that fell due meanwhile, beside a later one

Status: fixed, at the third attempt.

Found by a reading of the code, by someone who did not write it, as part of [the same fault in queued reads](queued-read-mixes-two-times.md).

**How it shows.** `KEYS` or `SCAN` meets an overdue key, has the log end it, and starts again. Meanwhile `k` falls due, and another client then creates `later`. The reply lists both.
That is a true prefix of the log, and `k` was alive when the scan began. But the two never existed together.

**Cause.** The second try shows a later state, but judges deadlines as the first did.

**What failed.**

| attempt | what broke | found by |
|---|---|---|
| a2fdf3bd left out such keys, and had the log end them before the reply. | The reply was no prefix of the log: it lacked `k`, and also the writes that came before `k`'s `EXPIRED`. | The checked record, in 3 of 10 runs |
| ecae4086 started again up to four times, and only then left them out. | With 20 keys falling due each second, every try met new ones. A `SCAN` took 2.8 s on `kestrel` and 5.8 s on `far`, and writes behind it failed. | A test of that fix by someone who did not write it |

**Fix.** The first attempt was right, and the contract was wrong: a key is absent from its end on, and its `EXPIRED` may come later. A scan leaves out the keys that its state's time has passed, since no write can revive them, and has the log end them before the reply.
It starts again only for a key that is due by its arrival and not by that state. With [closed time](../closed-time.md) there are usually none of either kind.

**Tests.** `server.TestAScansSecondTryShowsNoKeyBesideOneFromAfterItsDeadline` also counts the scan's slots. It replaces `TestAScanAmongKeysThatKeepFallingDueTriesTwice`, which demanded the very answer that it forbids.
