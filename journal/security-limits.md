# The limits of security, and which are serious

We went through every limit that the manual and the journal state. One is *serious* if it lets someone read or change data without the right to, or deny service in a way that an operator cannot trace and end.

These were mended: [removed names that a restore forgot](bugs/restore-forgets-removed-names.md), [flushed keys that a restart kept](bugs/restart-keeps-flushed-keys-in-backups.md), [patterns, `NUMPAT` and stuck subscribers](bugs/patterns-on-many-connections-hold-up-others.md),
[guesses](bugs/guesses-hold-up-a-first-login.md), [crafted imports](bugs/crafted-import-passes-for-unchanged.md), [peers of a dropped authority](bugs/dropped-authority-keeps-its-peer.md) and [a restore's plain files](bugs/hung-up-restore-leaves-plain-data.md).

The rest stay. The verdicts are from reading, unless a bug's page has a test.

| limit | verdict | why |
|---|---|---|
| A key file without `ca.crt` takes a forged scheduled backup. | [**serious, open**](bugs/restore-takes-a-forged-backup.md) | It must also take the unsigned objects of earlier releases. |
| A node that is behind, on an old disk, empty, or on a folder of 4277865 trusts a removed key. | [**serious, open**](bugs/node-that-is-behind-trusts-a-removed-key.md) | It gives that key all data. |
| A lone removed node is sent a password. | [**serious, open**](bugs/lone-removed-node-gets-the-password.md) | The password is good at the real cluster. |
| Whoever can write to the backups' location can delete them, or alter receipts and the heartbeat. | not serious | No format can stop that: it needs the bucket's versioning or locks. Running nodes warn of a lost object, and store it again. With `ca.crt` in the key file, a restore still runs only what nodes wrote. It may end early, or at another point than `--time` asks for, and prints its position. |
| A recovery on old disks undoes a removal. | not serious | It takes an operator's order that accepts lost writes, and no disk that it has knows better. `perch status` then lists the name, which can be removed again. |
| A backup below feature level 2 restores only 3 KiB of removed names. | not serious | It takes hundreds of removals, and `perch upgrade` ends it. |
| A member's key reads and changes everything. An edge sees passwords. | not serious | That is their job. Perch tolerates crashes, and not members that lie. |
| Data folders and backup files are not encrypted. A backup may hold deleted or overwritten values. | not serious | Only their owner can read the files, and only an administrator of all keys can take a backup. That user may read the same values in `perch:log`. Encrypt the volume against theft. |
| One user fills the disks, and all writes get `OOM`. | not serious | Nothing is lost, and reads go on. An alert comes first, `perch:log` names the user, a reload stops it, and deleting its keys ends the refusals. A share of the disk would be a new feature. |
| A write that reads much from the disk, or outgrows its estimate, holds up later ones. | not serious | It is a delay, by a user whom `perch:log` names. Nothing is lost or answered wrongly. |
| One user's writes of many keys, or other floods, take a lease from a starved node. | [not serious, open](bugs/many-keys-take-leases.md) | Reads go to another node. It needs cores that are overloaded several times. |
| Subscribers that fill the queues within a second hold all messages for 250 ms. A burst for thousands of subscribers takes its time, and if it overflows the node's notices, that closes all subscribers there. | not serious | Until then they look like good clients in a burst, which must not be closed. No subscriber misses a message and stays connected. `CLIENT LIST` names the user. |
| A flood of hellos from a caller's address, or from very many, closes callers that have not logged in. | [open](bugs/hellos-evict-a-caller.md), but beyond a node | They cannot be told apart. It shows no data, and spares those who have logged in. A firewall ends it. |
| Different guesses from a user's own address hold up its first login, if its hash is slow. | not serious | Whoever has that address could as well send hellos. Only chosen passwords and those of earlier releases have a slow hash, so drawing a new one ends it. |
| Any user can read a script by its SHA. | not serious | Only those who have the text, read all of `perch:log` or administer all keys learn the SHA. A prefix's log shows no scripts. Others can only confirm a guess of the whole text, as in Valkey. |
| Users who share `bull:` or `asynq:` can tell when others write there. `NUMPAT` counts all users' patterns over all keyspace events, and fails if those take over 256 KiB. | not serious | They show a moment or a count, and no key or value. |
| The status shows a monitor the roster's bounds, of up to 96 bytes of a key. | not serious | That is part of the right, which the manual states, and which only an operator grants. It shows no value. |
| An edge trusts a login while any node keeps its connection. | not serious | A node still judges each command, and ends the edge's cache for a user who loses a right. One that has not reloaded would take that login directly too. |
| No cryptographer has reviewed the sealing of datagrams. | no fault is known | It is the standard library's AES-GCM, under secrets that travel in TLS. Blocking UDP leaves only TLS. |
| Without TLS, the secrets of datagrams and of upgraded folders are public. | not serious | Anyone who reaches such a cluster can join it anyway. It runs only on loopback, unless given `--insecure`. |
