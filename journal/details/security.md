# Details of security

The rare cases, thresholds and reasons behind [the manual's page](../../docs/security.md). They do not cover every feature. Where the two differ, the manual is right.

## Datagrams

Each direction has its own secret, which is sent in the clear without `certs`. Keys change every 10 minutes or 4 million packets. Replayed or forged datagrams draw no answer.

## A removed node's key

Once a node has seen `perch member remove` take effect, it shuts that name out for good, whatever its cluster file says, and on connections that are open too.
It takes no message from the name, and none that the name passes on, except a [signature](../../docs/protocol.md#noticing-a-fork), which a thief of another node's key cannot forge.
It sends the name no log, snapshot or answer, and breaks off a snapshot that is under way. The name still gets reports of names and slot numbers, which tell it that it was removed, and its own signatures.
So the key can neither stop a cluster nor hold up a restart. It was never good at the other ports, which need a user's password.

**Then take the name out of every cluster file.** A node with an empty folder copies any node in its file, and the `perch` commands send it their password if [no node that knows of the removal answers](../bugs/status-sends-password-to-a-removed-node.md).

- A node knows only what its log has told it. One that is behind, or on an old disk, is open to the key until it has caught up.
- A folder of 4277865 or earlier hears the removed names in its file until its node has rejoined after the upgrade. Such releases remembered 1,024 removed names at most, 9c4e987 only 64, and earlier ones none.
- Below feature level 2, a restore keeps only the latest removed names, as many as fit in 3 KiB.

If any of that matters, replace the authority.

## Users

```sh
perch user game --write ent: --write match: --read ban: >> cluster.toml
```

That draws a password, shows it once, and appends a table that holds its salted hash (PBKDF2-SHA256, with one round for its 128 random bits). A password of your own
(`--password-stdin`) gets 100,000 rounds, needs 16 characters, and should be random: each guess only has to wait 250 ms on its own connection. To change or remove a user, edit the file and
send SIGHUP.

Clients log in with `AUTH user password` or `HELLO 3 AUTH user password`; `AUTH password` means the user `default`. Until then they get
`NOAUTH`, and after 30 s are disconnected. The admin port takes the same users by HTTP basic authentication. The `perch` commands take
`--user` or `PERCH_USER`, and `--password-file` or `PERCH_PASSWORD`.

Each right includes those above it, so nobody may write what they may not read. `""` is the prefix of all keys.

| right | over a prefix | over `""` also |
|---|---|---|
| `read` | reads and `WATCH`; `SCAN` and `KEYS` whose pattern starts with the prefix; `perch:log:PREFIX` | any `SCAN`, `DBSIZE`, and reading `perch:log` |
| `write` | writes; `XADD` counts as a write of the key `perch:log` | `FLUSHALL` |
| `admin` | `perch roster`; the status and metrics | every other command, backups and profiles |

`EVAL` and `EVALSHA` need the right to write every key in `KEYS`, and their `_RO` forms the right to read them. An undeclared key is checked when the script touches it. `SCRIPT FLUSH` needs the right to write all keys.
Any user with a right over some key may load scripts, and see any script by its SHA, so keep secrets in `ARGV`. Users who share the prefix `bull:` or `asynq:` can tell when the others write there.

Prefixes cover channels too: `read` allows subscribing, and `write` publishing. A pattern's literal start must be covered, unless it begins with `__key`. Keyspace events, `BCAST`, `PUBSUB CHANNELS` and `NUMPAT` show only what the user may read.
`CONFIG SET` needs `admin` over `""`. To log in as another user while subscribed or tracking, send `RESET` first, or the connection is closed.

`monitor = true` allows diagnosis without commands' arguments, the status page, `perch status`, `perch master show` and `/metrics`. These show the bounds of the roster's ranges, which may be parts of keys.
`/healthz` and `/readyz` need no password. `perch verify` needs to write `verify:` and read everything.

A command outside its user's rights gets `NOPERM` from the node that it was sent to, and goes no further, whether it came under `TAGGED` or `ONCE`,
or would have been forwarded. Within `MULTI` it aborts the transaction. `ONCE` tokens and sessions are kept per user, so one user can neither get another's
reply nor suppress another's write.

## Hashes that stand for keys

Most of Perch hashes a key with XXH3 and no seed, because nodes must agree on the result. Anyone can make a key in their own prefix that has the same hash as another
user's key, or thousands of keys with one hash. That changes no answer and holds no read, since marks, the table, watches and tokens use secret seeds. Two effects are left:

- A plain `SET` of the other key may first read its old header from the disk, and a command on it may wait longer for admission.
- The `hash` field of `perch:log` shows accidental divergence, and proves nothing against someone who chooses the commands.

[The journal](../watches.md#every-hash-that-a-client-can-choose) lists every such hash.

## Strangers

A stranger is a connection that has not yet logged in or, at the peer port, shown a node's certificate. Each port keeps its strangers in a
**lobby** of fixed size, apart from the places of users and peers. A full lobby still admits each new connection, and closes the oldest one from
the address that has the most. Connections that have sent a whole TLS hello are counted apart from those that have not. So a flood closes only connections from its own address.

| | at most | and at most this part of the limit on open files |
|---|---|---|
| clients that have logged in | 10,000 | 2/5, or 1/2 in a cluster without users |
| strangers at the client port | a quarter as many, for 30 s each | 1/10 |
| strangers at the admin port | 1,024, with 8 KiB of headers and one answer each | 1/16 |
| operators at the admin port | 1,024; beyond that, the user with the most loses its oldest | 1/64 |
| strangers at the peer port | 1,024, for 10 s and 64 KiB each | 1/32 |

The [replica and sentinel ports](../../docs/sentinel.md) count as the client port, here and below. The places begin to shrink at a `--memory` of about 2.3 GiB, and those of the client port at 2.1. The parts are of the limit less 256. The rest of the open files are the store's, so no flood can make it fail.

The admin port keeps a connection open only after a report such as `/metrics` or `/status`, which waits its turn. It closes after any other request.

If a user's hash has many rounds, its first login after a node starts is slow. Guesses take turns with it by address and user name,
and use one core at most. Later logins do not wait for guesses.

## Web pages

A page in an operator's browser could otherwise reach an admin port, or the page of `perch dev`.

- Without TLS, a request must name an IP address, `localhost`, or a host from the node's cluster file. Any other `Host` gets status 421. That stops DNS rebinding.
  If Prometheus or a proxy uses another name, give it the address instead. `/healthz` and `/readyz` take any name.
- A request that the browser marks as coming from another site gets 403, unless it only opens the status page.

The control socket of `perch dev` is a Unix socket in a private folder, which no browser can reach.

## One user against another

With two or more users, a node keeps part of its client port from each of them. A connection counts for the first user who logs in on it.

| | one user gets at most | beyond that |
|---|---|---|
| connections | From 3/4 to 7/8, so that any one other user can have 1/8. The others also have 1/8 reserved, in equal parts. If that is under one connection each, each still has one, as long as that takes at most half of all; one user then gets less than 3/4. | Its login gets `ERR max number of clients reached`, and the connection closes. |
| memory for large commands, open transactions, waiting commands and unread replies | 3/4, and any one other user can have 1/8. At least 1/8 is kept for the others in the same way. | It gets the errors under [Limits](commands.md#limits), and other users do not. |
| the queue of writes and forwarded reads that wait for the node | half, and an equal turn | It gets `TRYAGAIN`, and other users do not wait behind it. |
| orders at the admin port, unless it administers all keys | 16 KiB each | The order is refused. |
| open status pages | all 16, until another user wants one | The oldest page of the user who has the most gives way. |
| running `KEYS` and `DBSIZE`; running `SCAN` steps | 1 of 2; 4 of 8 | They wait. |
| processor time for large or costly reads, scans, `INFO`, and the admin port's reports | all that others do not want | They wait. The next turn goes to the user who has had the least time. |

Each user also has its own `SCAN` cursors, its own queue for tagged reads from the disk, and its own share of [tokens](commands.md#the-memory-for-tokens) and watches.
`go test ./internal/lab/abuse -v -timeout 0 -abuse 20s` plays each of these attacks against real nodes.

## What this does not cover

- Every node is trusted until it is [removed](#a-removed-nodes-key). Whoever has the key of any other name can read and change everything.
- An [edge](clients.md#the-edge) sees its applications' passwords, and trusts a login for as long as any node keeps its connection.
- The queues for notifications are not shared out by user. Subscribers that stop reading in a burst can delay others' messages by 250 ms each time that they fill them.
- Data folders and backups are not encrypted. Only their owner may read them: at each start a node gives `data/`, and any data that it has set aside, the mode 0700.
- The shares protect against any one user. Several who are greedy together leave another only its kept part of the connections, of their memory, and of the memory for tokens. No user has a share of the disk: one who fills it makes everyone's writes [get `OOM`](operations.md#when-disks-fill-up) until keys are deleted. Reads go on.
- A lobby tells callers apart only by address and progress. A flood of TLS hellos from a caller's own address, as behind a load balancer, can evict that caller if it refills the
  lobby within the caller's round trip, and [that is an open bug](../bugs/hellos-evict-a-caller.md). So can a flood from more addresses than the lobby has places. Guesses from a user's own address can hold up its first login, if its hash is slow.
  A flood that fills the network or the kernel's queue of new connections is beyond Perch. So still keep the ports behind a firewall.
- Passwords never enter the log, the stream, a backup or a node's own log. Whatever a client *writes* or publishes does enter the stream.
