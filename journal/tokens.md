# Flat tokens

## The problem
Stock clients cannot state a floor, so their tokens must last two minutes. At 275,000 a second that is 44 million. Each took 97 bytes, a record of its own in Pebble, and a second cache miss when it expired.

## The design
| part | before | now |
|---|---|---|
| What is kept | The token, its owner, its slot and a link | 128 bits of SHA-256, and the reply |
| The index | 16-byte cells, a third in use | 8-byte cells, 57% to 80% in use |
| Expiry | Each token is hashed again and removed | The queue's head moves. Stale cells are reused, or go when their shard is rebuilt in one sequential pass. |
| The charge | The longest short reply, for every copy | The real reply, for the copy that runs. Log order made that possible. |
| The disk | A record for each write | One for each batch, with 25 bytes a token |
| A node with too little memory | Checked that each token was saved before it left | Reads the saved records to find which may leave |

Old entries keep their charges, since a refusal is a result. `TestALogOfFormat5KeepsItsResults` has the hash of 20,000 replies from 4277865.

## Measurements
All are from a machine with a load average of 50 to 100. [sessions.md](sessions.md) has the cost for each write: a token adds about 0.45 µs to a `SET`, where it added 0.93.

`BenchmarkTargetLoad` holds 44 million tokens for three lifetimes, with no prefetching and no huge pages:

| | ns a token | bytes a token |
|---|---|---|
| growing | 720 | 34.3 |
| the first expiring | 744 | 35.9 |
| level | 687 | 36.0 |

Half of that time was the one miss in the index, and an eighth SHA-256. So a batch now hashes its tokens on receipt, and fetches the index for 32 at once. That step was not measured by itself.

One real node and its generator shared three cores for 240 s, with `--memory 32GiB`. Offered 275,000 `ONCE token INCR` a second, it took 233,000, at 9.2 µs of CPU each for the whole node.
None of 56 million failed, and 28,083 repeats after 119 s all got their first reply. Its memory was 2.7 GB when tokens began to expire and 2.9 GB at the end, with a peak of 3.5 GB between.
After `SIGKILL` it answered a repeat in 10.8 s. Building the state machine, mostly loading about 35 million tokens, was 4.9 s of that.

Loading 44 million from memory took 8.1 s on one goroutine with a growing index, and 5.2 s with the index sized first and three goroutines. Most of what is left is page faults and misses in the index.

## What is left
- 275,000 a second on real nodes, and a restart on a quiet machine, are not measured here.
- A node serves nothing until its tokens are indexed, though reads need none.
- The heap's share for tokens is unchanged. By arithmetic, one user at that rate needs `--memory 36GiB`.
