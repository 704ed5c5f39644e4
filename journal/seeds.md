# Edges that follow the members

## The problem

`--nodes` was fixed. A user replaced both listed nodes by the manual, and the edge went dark beside three ready nodes, with nothing in its log.
A new local reader got no connection, and a share's keeper got its keys only if it was listed. The Go client was the same.

## How a client learns an address

The log has each member's peer address, and not its client address.

| option | verdict |
|---|---|
| `perch_addresses`, which is the cluster file as the node started with it | It has no regions, keeps removed nodes, and lacks all that were added since. Not built. |
| Put the client address in the log | A node that moves would need a change of members. Not built. |
| Read the file again | Nothing makes an operator copy the file for a new reader. Kept only for members that have said nothing. |
| **Each node tells the others, in the listing that Sentinel's nodes already send** | Chosen. A node without those ports sends one with only its address, from feature level 4. |

`INFO perch` has `perch_members`: the version of the membership, and each name, region and address. Clients ask for that every second anyway.
An edge passes a node's `INFO` on, so a Go client behind an edge would have gone round it. It ignores the list if the reply has the edge's section.

## Whom it dials

All members of its own region, and in each other region the first that serves, in an order of its own. With 30 nodes in five regions that is 10 connections for each login in place of 30,
and a far node hears from a sixth of the edges. If that one ails the next is added, and it is dropped 10 s after it is no longer needed.
A seed that answers with a member's name stands for that member, so aliases and proxies are not doubled. A seed that is no member is dialled every 5 s, in place of five times a second.

## The rules that keep it to one log

A found node is judged like a seed: same cluster, no earlier era, not behind. Only a node that has passed that is heard about members. We first demanded a lease too, and an edge whose seeds were drained learned nothing. Now a node without one is heard about a later membership only. Two things were new.

- **Found nodes cast no vote.** The first choice of a cluster is provisional until most seeds agree. A stray at one seed would have named its own members, and those would have confirmed it.
- **A restore may stand where the members stood,** with the seeds long gone. So at SIGHUP both lists are evidence. If both serve and differ, one is a drill, and the edge follows neither.

Without TLS, an address counts only if it is on loopback exactly when the teller's is. Otherwise an edge behind an SSH tunnel would send passwords to whatever listens on that port of its own machine, or over a network that `--insecure` never allowed.

Left: an edge has no disk, so it needs a live seed at each start, and at SIGUSR2. It logs that, and `PerchEdgeSeedsGone` fires.
With passwords, it learns nothing until the first login, and keeps one login from then on. To tell strangers the members would mend that, and give them a map of the cluster.
So an edge takes a login of its own, by `--user`, for a user with no rights. It is not the default, since only an operator can make a user. Without it, an idle edge is as badly off as one that restarts.
`TestAnIdleEdgeWithALoginOfItsOwnOutlastsItsSeeds` replaces every node under two idle edges, of which one began while its seed was down.

## Shown

`TestEveryNodeIsReplacedUnderAnEdge` replaces all three voters on simulated time, under lone and pipelined counters, a Go client with one seed, and 1,000 subscribers that must hear every number. The running nodes never get the new file.
Nothing fails. On real processes with TLS, users and a Unix socket, 33 connections made 59,915 checked rounds through the same, the slowest in 0.63 s, and all 1,000 subscribers heard every message. Before, every command failed from the third removal on.
