# The thresholds for leaders and links

[The protocol](../docs/protocol.md#takeover) gives the rules. These are their thresholds at eb05753, with the reason for each. Only speed rests on them.
[takeover.md](takeover.md) and [paths.md](paths.md) have the measurements.

## Patience with a leader

Patience doubles with each ballot that fails to last. So too short a patience, or a narrow link, costs some extra ballots and
cannot stop progress. When patience halves again, so does the lateness that a voter has added up against the leader. A leader that has made progress and then falls silent has stopped: it gets only the first patience, and its
ballot doubles nothing. So leaders that pause in turn are each replaced as quickly as the first. While the log is heavy, patience is longer, since queues are then no sign of a sick leader.

The same holds while the link from the leader is **full**: the log is queued on it, and either comes at about its best rate, or the leader says that it has ordered a burst. Probes may then be 1.5 s later, or 10 s later in a ballot's
first 10 s, and over TCP the leader may be silent for 0.3 s longer. A new ballot would only add another copy of the unchosen writes to the queues.
That excuse ends if the next leader would do better. A voter whose link from the leader is full sends up to 256 KiB of padding to the first backup, at most three times in 10 s over TCP, and once over datagrams. If that link proves wide enough to carry the log to all voters at once, with room to spare, the leader gets no more time.

A voter whose answers from a majority are overdue excuses the leader twice that time, up to 10 s, since no other leader would be heard either. Nor does it count the time for which it heard no majority.
A leader also says when a write of over 42 KiB is not yet chosen. Probes may then be later by eight round trips, and by 1.5 s at least. It stops saying so after 4 s without a break.
In a restart from disks (R14), while no joined majority is heard, a node says when it has sent a promise of 64 KiB or more. The ballot's owner says so too while it lacks that promise, or while a voter lacks as long a tail of its own proposals.
Probes are then not late, for as long as the tail would take at 64 KiB a second. That time doubles with patience.

## Detours (R11)

No single link matters. When the direct way is silent, messages go through a peer. So they do when it **trickles**: when in 2 s it
brings neither the log or writes that were waiting nor 512 KiB, while another voter returns that much padding in that time. A link that is bringing part of a large message does not trickle. Padding also shows when it is mended: it must then come back at the log's present rate.
A link that is silent one way is left both ways, since it brings no acknowledgements.
A voter also goes round its link with the leader if its probes take over 2 s there, and either nothing much has been ahead of them for a second, or it has been falling behind for 10 s while another voter's link is clearly wider.
A restart or a recovery may need every voter that runs. So a voter that hears no joined majority tests a link with padding once its probes have taken 2 s there, or a recovery has fetched nothing over it for 2 s. It goes round if that link fails and another passes. Probes to a leader whose process has ended do not count.
If the leader and a peer that others hear stay silent to each other for 2 s, copies of the reports take each other detour in turn, since its last hop may be dead.
A change of way sends again all that was in flight. So the log takes no detour to a peer that is silent, and waits before it takes one to a peer that is far behind on a busy log or has 512 KiB in flight, unless its present way is known to trickle.
A leader answers a voter that suspects it through the peer that the voter uses, and avoids peers that the log has long ceased to reach.

A node goes round a link that falls behind and carries under 256 KiB a second. That takes about 4 s, or for a reader up to 14 just after a takeover or a start, and other nodes' writes stall once, for about 1 s.
If a voter's link carries more than that, but less than the log grows, the voter goes round it after 10 s or more, provided that its link to another voter is clearly wider. Other nodes' writes stall once, for about 1.3 s.
