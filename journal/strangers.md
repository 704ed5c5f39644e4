# Strangers and greedy users

## The problem

The first release bounded what all clients together could hold, and nothing else. So whoever came first could take all of it. Reviewers showed four cases.

| | first release | now |
|---|---|---|
| 4,300 idle connections to the admin port, with 4,096 open files | The node exited after 8 writes. | It runs on. |
| 200 connections with unfinished headers, at `--memory 512MiB` | 3,038 MiB, and a lapsed lease | 94 MiB |
| Silent connections to two peer ports, while the third node restarts | A lease after 37.6 s | 0.5 s, as without them |
| 4,853 clients that hang up behind a blocked `XREAD` | 4,733 connections stayed, and no client got in. | None stays. |

We then wrote `internal/lab/abuse`, in which one offender at a time attacks three real nodes while a victim uses them. Most of what follows was found by it.

## One lobby for three ports

- **A limit on connections** is what the peer port had. It protects the node, and lets a stranger shut the port.
- **Shorter timeouts** only change how fast the stranger has to reconnect.
- **Evicting the oldest** was the first plan. By arithmetic it is not enough: at 20,000 connections a second, a lobby of 256 turns over in 13 ms, and a peer on another continent needs 300.
- **A least time in the lobby** would protect that peer. But the port must then stop accepting, and everyone waits in the kernel's queue. We did not build it.
- **Evicting the oldest of the largest group** is what we kept. A group is an address and whether a whole TLS hello has come. A flood evicts itself, however fast it is.

It cannot help a slow caller that shares the flood's address and stage. We saw that by accident. While the offender's 4,600 goroutines ran in the victim's
process, the victim's handshakes were slow, and 14% of its health checks were evicted. The offender now has its own process, and the limit is in `docs/security.md`.

## Shares

Connections and memory are held for as long as a client likes, so each user has a fixed ceiling: 7/8 and 3/4. Taking them back from the heaviest user on demand
would waste nothing, but means cutting off a transaction that did no wrong. Equal parts would waste most of a node with many users. The price of a ceiling
is that one user now gets 8,750 connections and not 10,000, and that two greedy users can still exhaust a node.

A ceiling alone did not hold, because each connection may always keep 16 KiB, and 2,000 of those are over half the pool of a small node. So a user's budget charges the
server's only up to its own ceiling.

Processor time goes by turns, to the user who has had the least time. Taking users in rotation would still give an offender 200 ms for each of the victim's 0.1 ms.

| offence | the victim, in the first release | what mended it |
|---|---|---|
| 50 connections repeat a costly `SUNION` | 0% of large reads | builders' turns by user |
| 100 open transactions | 38% of large writes | the ceiling on memory |
| 320,000 tagged `XREAD BLOCK` | 34% of writes; leases lapsed | charging 8 KiB for each one's goroutine, and backing off when woken in vain |
| `KEYS`, `DBSIZE` and `SCAN` with a costly pattern | 1% of reads | slices of 0.5 ms, on a quarter of the cores |
| `INFO`, and `COMMAND INFO` with 100,000 names | 68% of reads; leases lapsed | turns |
| a monitoring user floods `/metrics` | 81% of reads; a lease lapsed | one report at a time |
| `MGET` with 8,000 one-byte keys on 1,400 connections | 1,631 MiB of 512 | charging 72 bytes an argument before parsing |
| guessed passwords, while a node restarts | The operator could not log in. | turns by address and user |

## Clients that have gone

A connection with too much pending is not read, so its end is never seen. Asking the socket whether its peer has closed misses a close that is stuck behind unsent
data. So a blocked read gives up once its connection has not been read for 500 ms. Its reply draws a reset. The same cause had relatives: queued scans, fetches from
the disk, and pipelines of costly reads all went on after their client had left, and the first two were no longer counted.

## Wrong guesses

- We thought that fair turns would be enough for scans. The victim still got 2% of its reads. Ten scans each kept one of two processors for Go's 10 ms, and every client's
  turn at the turnstile waited behind them.
- We first skipped a read whose client had gone by reporting it unanswered. That sent it to the protocol's loop, and all three nodes lost their leases.
- A scan first took its slice before it opened the state. With the tests' state, which has a lock, that deadlocked.
- The test first counted all open files to see what was freed. The store's own grow by hundreds. It counts sockets now, and the log's files got a limit of their own.
- Making TLS handshakes queue at the turnstile looked like a way to guard leases. But the port then accepts faster than it shakes hands, and a flood of hellos from the victim's
  address evicted 8 to 12% of its new connections, against 0.3% at most without. We took it out.

## Where the test stands

The whole table ran three times, for 8 s a row, on a shared machine of 32 cores with a load of 40 to 135. In the second run the nodes waited 1.2 to 5.7 s for a processor for each second
that they had one, which the test now prints. No node exited or passed its `--memory` (419 MiB of 512 at most), and all that an offender held was freed.

| run | rows that passed | rows that failed |
|---|---|---|
| first | 39 of 47 | Leases lapsed in `poison-transactions`, `flushall-pipeline`, `costly-writes`, `costly-surprises`, `many-keys`, `admin-headers`, `metrics-flood` and `many-inline-arguments`. |
| second, with handshakes at the turnstile | 42 of 47 | Leases lapsed in `many-keys` and in `control-restart`, which has no offender. `client-hellos` and `admin-hellos` failed as above. `token-flood` was too slow to fill its share. |
| third, without that, at a129623 | 47 of 48 | One node lost its lease for about 4 s in `idle-watches`, while the machine was fairly quiet. The victim's commands all succeeded. |

So such a machine takes leases by itself, and these runs neither show nor rule out that those offences do. `many-keys` failed in three runs of five, and the lapse in `idle-watches` is unexplained. Those two are the likeliest to be real.

## Two rows on quiet machines

On quiet machines of 8 cores, `metrics-flood` took a lease in 6 runs of 7, and `idle-watches` in 2 of 7. Both were real. The figures below are from 8 cores of the shared machine.

| row | before | after |
|---|---|---|
| `metrics-flood` | a lease lost in 3 runs of 4, and the lead in the other | 5 of 5 pass |
| `idle-watches` | a lease lost for 3.8 s in 1 run of 5 | 5 of 5 pass |

Five runs prove little of a fault that came in one of five. The evidence for the second is the simulator's test, below.

**It was not the metrics.** In a profile, 70% of the node's time was in the HTTP server's connections, and only 12% in reports. Half the offender's connections ask for `/page/events`, which takes no
turn, and all but 16 were refused at once and kept open. With a pipeline to read, such a connection never sleeps. A malformed order was another way to the same. Now only a request that has
waited its turn keeps its connection.

**Nor was it the watches.** A `WATCH` that overdraws its account is refused only in the log, so the offender wrote up to 100 MB of log a second. A write needs only a majority's disks. The slowest disk
therefore slowed nobody, until its node stopped taking the log and was barred. The rule that spares such a disk applied only once most voters were short of time.

- Refusing such a `WATCH` at its origin would mend the row, and leave the same flood to `SETNX`. We did not build it.
- Refusing writes once any disk's backlog is half full came too late. By then the node had given up its lease for having a slow disk.
- We kept the import's signal, the first sign that a disk is behind. While any holder shows it and the log brings 8 MiB a second, a heavy user's writes of 4 KiB or more wait in its line.
  For 2 s afterwards they may have only 2 MiB in flight from each node. Without that, all that had waited went at once, and the lease was lost again.

In `TestAFloodDoesNotOutrunTheSlowestDisk` the other user's writes stalled for 3,760 ms, and now for 152. The cost, in one run each, is that the row `large-writes` got 1,301 writes through where it had 2,002.
An import of 4 million keys on `kestrel` ran at 227,000 and 290,000 keys a second, against 216,000 and 252,000 before. A disk that takes less than 8 MiB of log a second can still be outrun.

A user who sends one write at a time is exempt. Otherwise the row `mass-delete`, which first stores 1,000 values of 1 MB that way, took 63 s where it had taken 42, and now takes 40.
One such connection to each node is therefore paced only by a majority's disks, as before.

The first draft looked only at peers, so the slow node itself went on writing. The simulator found that.

## The sentinel and replica ports

A short second attack found nothing. These rows passed at their first run, and stay in the table:

- `subscription-churn`: patterns that backtrack, subscribed and dropped without end.
- `sentinel-echoes`: replies of 3 MB to `UNSUBSCRIBE`, never read.
- `replica-writes`: 550,000 refused writes a second.
- `cheap-admin-requests`: pipelines that spend next to no time within their turns.
- `futile-writes` and `large-writes`, which were run before and after the change above.

A write behind a blocked `XREAD` does not prolong a handover, during which everyone's writes are held. One thing is left, found by reading: the 16 places for open status pages are not shared by user,
so a monitoring user can keep an operator from the page, though not from `perch status`.
