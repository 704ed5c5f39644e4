# Rebuilding a node or a region

## The problem
Each empty node took a snapshot from the nearest peer. For a whole region that was the same far node, which sends one at a time. So the others queued, gave it up after 30 s, and each brought its own copy across the ocean.
At [full load](full-load.md) a rebuild also took write p99 to 360 ms.

## One copy for a region
A node's survey names its source. A node that could only fetch from afar, or queue at a neighbour, waits while a neighbour is fetching. If two chose at the same moment, the later by name hangs up.

| considered | why not |
|---|---|
| The first node by name fetches | It may start last, or never. |
| Pass the stream on while it arrives | It would save the local copies' time, but a transfer could no longer resume or change its source by itself. |
| Tell neighbours by their round trips | A neighbour that has just started is heard before it is measured. The cluster file has the regions, and an empty node needs it anyway to meet other empty nodes: only members call them. |

A transfer that has brought nothing for 30 s is no longer named, so a neighbour with a hung disk holds nobody up for longer.

Our first version failed when the nodes started 700 ms apart, in 3 trials of 8. A latecomer had measured a far peer before its neighbour's next survey came. It now waits for that.

One trial in 20 then took its snapshot from the leader. For 40 ms the empty node reached every other peer by way of the leader, so it saw no other source, and it kept to its choice. It now hangs up on the leader if a better source appears in a transfer's first 2 s.

## What a rebuild costs the others
We could not repeat the run at full load, so these follow from reading what the source and the leader do. Their separate gains are not measured.
- **The source** is a reader rather than a voter, and never the leader while another far node will do.
- **The leader fed a rebuilt voter too**, from its disk, on its loop and across the ocean, although that voter takes the log from its snapshot's source. It no longer does.
- **A flush read up to 1 MiB of old log** for a peer, which delayed the source's own receipts. It now reads 256 KiB.
- **A rebuilt region warms up before it takes leases.** A single node did already, if its neighbours could stand in. A whole region has none, so its first node took a lease while it filled its table and sent two snapshots.
  The price is that the region's reads stay remote for as long as that takes, about two minutes at full size.

Making the source sit out as well was rejected on paper: with one node of three being rebuilt, the third would carry the whole region.

## Results
Simulated, 15 nodes on `kestrel`, each region in turn, 24 trials: one snapshot crosses, and the slowest write elsewhere takes 288 ms, against 279 as usual.

Real processes: nine nodes in `use`, `sae` and `apn` on one busy machine, about 6,700 writes a second from the other two regions, one run each.

| emptied | keys | write p99 before → during, in ms | |
|---|---|---|---|
| all of `sae` | 2 million | 305 → 298 | One snapshot came from a reader in `use`, in 20 s. All three nodes were done after 34 s. |
| the voter of `sae` | 1 million | 307 → **317** | It copied its neighbour, and was done after 3 s. Five leases lapsed meanwhile, against two before. |

While the voter is away its readers take the log from afar. Whether a rebuild at full size now keeps within 310 ms is not known.
