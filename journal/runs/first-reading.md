# A first reading of the manual

A model that had seen none of Perch's code or manual followed the README and the tutorial on a fresh clone of c83fc4d. It had been told the five promises, and the names of some packages and rules. It then explained the protocol from `docs/design.md`, before it opened `docs/protocol.md`.
The same model went on to edit the manual, so nobody has read the result cold.

## The README and the tutorial

Every command worked, on two busy cores. The README's test command was skipped, and the status page was only fetched, not viewed. `perch bench` said `VOID`, as the tutorial warns.
`perch verify --readers 0 --edges=false` passed, with 31 faults, 187,478 reads and 63,083 writes.

| stumble | mend |
|---|---|
| `perch-dev/` took 3.9 GB for a handful of keys, with no warning. | Both pages say so. |
| The README leaves a cluster running, and the tutorial starts another in the same folder. | The tutorial says to stop the first. |
| `XREAD` was to show "the `SET` above". It showed four entries in raw RESP, three of them from the README's steps. | The tutorial says what to expect. |
| The blocking `XREAD` waits for ever, since no step sets another ban. | The tutorial says to set one. |
| "65 to 260 ms of distance" could be one way. | It says round trips. |

## The protocol, explained back

> Every node has all the data. A write goes from the node that took it to the leader, which gives it a slot and sends it to all.
> A node that receives the slot marks its keys, syncs it, and tells every other node. A majority on disk makes the slot chosen, as in Raft.
> It does not run yet. It runs once every node that might read those keys has marked them, or has no lease. Each node sees that for itself from the reports, so the origin answers after three one-way trips.
>
> A read checks the lease and the mark, and asks nobody. A lease is live grants from a majority of voters, and a voter's report names those whom it grants.
> The lease's majority and the write's share a voter. Either that voter named the holder, so the write waited for it, or it granted later with a floor that forces the holder to catch up first.
> A frozen holder costs writes one grant's length.
>
> With a bound on clock error, a mark holds reads only from a stop time, and the write is released after that time has passed everywhere.
> The roster lets a write skip regions that do not read its range. Notices get the far receipts early, so that a global write does not hold up the regional one behind it.
> A cache holds a short piece of its node's lease, and the node holds back its receipt until every piece granted without news of the write has ended by the stop time.
>
> Voters suspect a slow leader, and promise to a successor named beforehand. Leases are the voters', so reads go on.
> A restarted node is not trusted until the running majority has logged its return. With no running majority, all voters must be up, or an operator must vouch for the disks.

## Checked against the rules

The write, the read, the two majorities, takeover and restarts were right. These points were not:

| the explanation | the rule | mend in the design page |
|---|---|---|
| The sentence on caches is muddled, and has the node always hold back its receipt. | It does so only if a sub-lease would outlast the stop time (R25). | An example with times. |
| It leaves open whether a stop time replaces the receipts. | A write waits for both (R9). | It says so. |
| A holder must "catch up" to the floor. | It must have seen the log *chosen* that far (R2). | It says so. |
| It leaves out the read's second check, since "slipped in" could mean received or applied. | Applied (R20). | It says so. |

The design page also used *grant* without saying what one promises. Several pages use *tagged* before any defines it, so the glossary now has it.
