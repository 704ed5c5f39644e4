# Changing users and certificates in a running cluster

## The problem
SIGHUP killed a node. A new password took a restart of each node, and meanwhile each of the two passwords was refused somewhere.

## Decisions
| question | chosen | the other choices |
|---|---|---|
| Where do users live? | In each node's file, reloaded on SIGHUP. The status compares digests. | In the log, where they could not differ. But a login would then need a formed cluster, and `perch init` and `perch recover` need a login. |
| Reload when the file changes? | No. Every 5 s a node only inspects its files, and reports those that are bad or not in force. | A file that is half copied can be valid, and lack half of the users. |
| How does a connection learn of new rights? | It keeps a `Pass`, and asks it for each command: two atomic loads. Notifications ask for each message. | Visiting each connection needs its lock, which a client that does not read can keep. |
| A connection whose password is gone | It is closed. | Redis keeps it. Here an edge shares one login among all its applications, so it would accept the old password from new ones for as long as it ran. |
| A listener whose user loses a right to read | It is closed, which makes its client empty its cache. | Only filtering its messages would leave cached values stale for ever. |

## What the first draft got wrong
- It swapped the user on connections, but left listeners with the old one unless they had lost a right. After a *gain*, a client could then cache a key whose invalidations were still filtered out.
- The steps of an open transaction had been allowed by the old rights. Its `EXEC` now fails if any right was lost.
- The count of common places went by the number of users at each moment, and would have drifted with each reload.
- With an unused second password, each login with the first derived a key, at 100,000 iterations. Known digests are now tried first.

## Limits
- A restart is still needed to add the first user, to turn TLS on or off, and for any other setting.
- A password is known by its hash. Hashing the same password again closes its connections once.
- The floor of buffer memory is kept for as many users as the node had at its start. Further users draw only on the common part until it restarts.
- A peer's certificate is [checked again at each reload](bugs/dropped-authority-keeps-its-peer.md), and not when it expires.
