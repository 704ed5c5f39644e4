# Watches, and hashes that stand for keys

## What was wrong
A review of the first release showed each of these on real processes.

| | seen |
|---|---|
| A watch was kept under its key's XXH3, for which preimages are easy. | A user confined to `game:` learned when `ban:42` was written, and aborted 3 of 3 transactions on it. |
| Watches shared the memory for `ONCE` tokens, and nothing but age freed them. | After 889 large `WATCH`es by a read-only user, every `ONCE` write was refused for over a minute. |
| Only a change of a key broke a watch. | Two clients watched `perch:log`, and both appended. |
| A `WATCH` that was refused on arrival left no trace. | Its `EXEC` overwrote a concurrent write. |
| `EXEC` ended the watch before it could be refused. | Sent again after `TRYAGAIN`, as the documents advised, it withdrew 200 from 100. |
| `ONCE t MULTI` was answered `OK`. | The transaction ran twice. |

## Keeping watches
The bound has to be the same on every node, although commands on different keys run in different orders.

- **A stronger hash** would cost a SHA-256 for every key written, to look it up. A secret seed cannot be used for what is saved and compared between nodes.
  Whole keys cost a lookup in a map that is usually empty, and memory, which is now bounded. We keep whole keys.
- **Charging only for keys that nobody watches yet** is what the old table did. But that is known only in `Run`, so the total would differ between nodes, and a refusal
  would tell one user what another watches. Each `WATCH` is charged in full, in `Order`.
- **A flag on each watch, set by the first write,** is the way of Redis. Which of two writes to different keys comes first differs between nodes, and so would what is saved at a given slot.
  So each watched key has the slot of its last write, and `EXEC` compares.
- **Naming a watch by its slot** fails for a `WATCH` that times out: it may still run, and the connection could not release it. The connection names its list.

The account is 8 MiB for each user: about 20,000 transactions that each watch one short key, at one time. It is a constant because it decides results. A node that dies
leaves its lists until they expire, about 150 s later. Releasing them when it rejoins would be quicker, and is not built.

`go test ./internal/lab/abuse -run TestAbuse/watch-bomb -abuse 10s`: another user's `ONCE` writes and `WATCH`es succeeded 26% of the time before, and 100% now.

Entries of the first release must replay as they ran, so its table stays in `watches_v1.go`, and only they reach it.

## What the client sees
- **`WATCH perch:log` fails.** Noticing appends is possible, but every write is one, so under any load the `EXEC` would never go through.
- **Any refused `WATCH` stops the next `EXEC`**, even one inside `MULTI`, which Redis ignores. The comparison with Redis now ends such a transaction with `DISCARD`.
- **`ONCE t MULTI` is honoured.** An error would be worse: the steps behind it in the pipeline would run one by one, with no token.
- **A refused watched `EXEC` replies null**, which every client answers by starting again from `WATCH`. The first draft did so always. That is wrong for a repeat
  after `UNKNOWN`, where null would deny a first copy that may have run. So a connection remembers its last 16 watched tokens. On another connection nothing can
  know, and commands.md gives a safe way to settle the outcome.

## Other hashes
security.md lists them all. Two more were wrong.

- **The table chose a key's shard by XXH3**, scattered by a seed, which does not part equal hashes. Eviction draws shards at random and gives up after four empty ones.
  With 3 million keys of one hash, a table with a limit of 1 GiB took 2.9 GiB. The index already computed a seeded hash of the key, whose unused bits now choose the shard.
- **`MSET a 1 a 2 twin 3` stored both values of `a`**, if `twin` had the same hash, and a read could see the first.

The gate and the order of release still go by XXH3. A collision there makes two keys wait for each other, which shows *when* another's key is written. A seed for each node would not
be enough, since the argument for reads of several keys needs every node to order the same pairs of writes.

## Every hash that a client can choose

This is the list at 6d7cf1c.

| where | hash | what a made collision does |
|---|---|---|
| the gate's marks, the table in memory, watches, tracked keys | a secret seed | Nothing. Only watches in log entries of the first release are still replayed by XXH3. |
| maps of hashes (`flat`) | XXH3, scattered by a secret seed | Equal hashes are one entry. Different ones cannot be made to crowd together. |
| the filter of keys that may have a deadline (`kv/deadlines.go`) | XXH3 | A plain `SET` of the other key first reads its old header, perhaps from the disk. |
| estimates of a command's cost (`kv/quote.go`) | XXH3 | A key is taken to have grown by the writes in flight to the other, so a command on it may wait longer for admission. The estimate stays an upper bound. |
| a key named twice in `MSET` | XXH3, then whole keys | Nothing. |
| `ONCE` tokens | 128 bits of the SHA-256 of user and token, indexed with a secret seed | Nothing. |
| a user's identity in the log | 63 bits of SHA-256 of the name | Nothing: only the operator chooses names. |
| hashes, sets, deadlines, the planner's samples, the roster, `SCAN` | none: whole keys, or their first bytes, in order | Nothing. |
| the `hash` field of `perch:log` | 128-bit XXH3 | It shows accidental divergence, and proves nothing against someone who chooses the commands. No decision rests on it. |
| checksums on disk, in backups and between nodes | XXH3, CRC-32C | They find accidental damage, which a client cannot choose. |
| `perch import` | a secret seed for keys in flight; SHA-256 of the input in the place file | Two commands wait for each other. |
