# Retries that outlive their tokens

## The problem
A review of b12bfda found three faults in `ONCE`, and showed each on real processes.

- **A write applied twice.** A token was forgotten after 150 s, but an origin resends a write for ever, and a woken node reads what sat in
  its sockets. With one region cut off for 170 s, 400 increments from the Go client became 433, and a ban went back to an old value.
- **203 kB of commands put every node in an out-of-memory loop.** Each `ONCE t GETEX blob` kept a reply of 1 MiB. The bound was checked by the origin,
  before any reply's size was known, and the replies were loaded again at each start.
- **60,000 tokens with one XXH3 took every lease.** Each look-up walked all of them.

The simulator had seen none of this: its longest fault lasted 10 s.

## R16
Keeping tokens for longer only moves the line. So a write now carries its age, in ticks of the log, and one that is too old has no effect.
[protocol.md](../docs/protocol.md#retries) has the rule and its argument. The numbers are tight: the mutants that admit a write one tick
longer, or forget a token one tick sooner, both apply a write twice.

**Ticks are logged even when the cluster is idle.** Ticking only while tokens exist would save a sync every 5 s, but then "a write with tick n is dead at n + 30"
could not be waited for. They had two side effects. The first tick waited for a new cluster's leases, counted as an overdue write, and made its node
refuse half of the next burst; chores now await no answer. And one mutant of the takeover began to stumble through in 3 to 10 s, so its test now allows 2 s, not 10.

### Which tick did the node know before the bytes arrived?

| option | why not |
|---|---|
| The tick when the command is read | A woken node may catch up before it reads its sockets. It is the mutant `tick_from_before_arrival`. |
| The tick at the connection's previous read | Safe, but the first write after 25 idle seconds is refused. |
| The present tick, and close all connections after a freeze | Input also waits with no freeze, while a connection has too much pending. The readers race with the closing, too. |
| The tick when the socket was last seen empty | A bulk load's socket is never empty. And on Linux a read reports "empty" without a system call until its event comes, which after a freeze proves nothing. |
| **Count bytes** | Chosen. At each new tick, note bytes read plus bytes in the kernel. It costs one `ioctl` for each connection in 5 s, and a few additions for each read. |

The count is kept beneath TLS, since plaintext cannot be matched with the kernel's number. The listen queue has no portable length, so there it is emptiness that counts.

Closing connections after a freeze is therefore not needed for the promise. It is kept, from 30 s on, for input that has *not* reached the machine: behind a full
receive window, or in retransmissions. A partition between a stock client and its node can still delay a copy beyond 2 minutes. Only a stated tick covers that.

**The Go client** states the highest tick that its nodes gave in the last 10 s. A client that was itself asleep would then fail its first writes with `UNKNOWN`. So when the
only copy ever sent is refused as too old, the write starts over under a new token.

## The memory for tokens
A limit that changes a result must be the same on every node, though writes on different keys run in different orders.

| option | why not |
|---|---|
| A constant limit | It must fit 128 MiB and also 25,000 writes a second, which take 500 MB. So each tick carries the limit, the least that any member reports. |
| Charge the real reply when the write runs | That needs a tie among all of a user's writes, so a narrow range would wait for a wide one. |
| Charge the largest possible reply | 16 MiB for a transaction. |
| Keep long replies on disk only | The same 203 kB would then write 4 GB. |
| Equal shares for users | Users are in each node's file, not in the log. And one user is often nearly all of the load. |
| **Charge a fixed size in log order, and a long reply when it is settled** | Chosen. Dropping a reply changes no data, so that decision can come after the write has run. |

Shares are dynamic: a user may hold four times what is free. With twice, one user would get only 67%; with seven times, a newcomer would find only 11%.
The refusal is `OOM`, not `TRYAGAIN`, because it is decided after the rest of a pipeline has been ordered, and go-redis would send all of that again.

The index now has a secret seed. The tie must be the same everywhere, so it is SHA-256. With that and the quota, the machine's part of a `ONCE` write went from about 0.98 to 1.16 µs
(`BenchmarkWrite`, three runs each on a busy machine, with other changes between them).

## Results
"Before" is what the review saw on b12bfda.

| | before | after |
|---|---|---|
| A follower frozen for 170 s; a stock client repeats elsewhere | 100 coins became 200, and the ban went back | 100, and the ban stays |
| A region cut off for 170 s; 400 increments from the Go client | 433 | 400 |
| 4,000 `ONCE GETEX` of 1 MiB, `--memory 1GiB` | 16 or 17 kills of each node in 200 s | none in 60 s; the fullest node ended at 442 MiB |
| Tokens with one XXH3 | 58 of 96 probes failed after 30,000 | 400,000 in 7 s, and no probe failed |
| One user floods tokens for 200 s, `--memory 512MiB` | | it got `OOM` 17 million times; the other user's requests all succeeded; peak 262 MiB |
| 25,000 a second for 180 s, `--memory 12GiB`, no users | | no `OOM`; 0.8% got `TRYAGAIN`, on a machine with no idle core |

That machine could not offer 100,000 a second, so the burst is checked only as arithmetic, by `TestOneUsersLoadFitsTheDefaultMemory`: 22 s of it fit on top of 25,000 a second.

Random seeds alone, with one guard removed:

| removed | failing seeds of the first 400, of which 100 have short ticks | of 40 with long faults and the real rule |
|---|---|---|
| the test of a write's age, as in b12bfda | 36 | 10 |
| the origin's tick: the log's present one is used | 26 | |
| the count of bytes: the tick at reading is used | 22 | |

## Wrong guesses
- A scenario that read a late copy from its socket did not need the origin's 25 ticks: input that waits for 8 ticks loses its tick altogether. The copy must be delayed *after* it is read.
- Random seeds were expected to drop a long reply by themselves. None did in 600, so some now swap long values.

## What is left
- A user who starts while another holds 80% has only 16% for the first 160 s. Several users who all flood leave less.
- The limit ignores a member that the present leader has never heard from. A node that restarts with less `--memory` still loads every token that is alive.
- Long replies wait in memory between running and being settled. Only the bound on work in flight limits them there.
- The counting of input on macOS compiles, but was not run.
