# Keeping bytes off the log's lane

## The problem
The log has one order, so later writes wait for whatever is on its lane. A large value crosses two links, and does so again after a takeover.
A takeover also sends the unchosen tail to the new leader and back to the voters, although nearly all of them hold it.

## What 4f822e3 had
[Its parcels](transport.md#a-small-write-behind-a-large-one) sent a value ahead to the voters, under a name made of an incarnation and a count. We read that code, and found no way to a wrong answer. We changed three things.

| | 4f822e3 | now | why |
|---|---|---|---|
| name | incarnation and count | SHA-256 of the bytes | No rule about names is left to get wrong. And the same check serves for a tail, which has no parcel. |
| least size | 128 KiB | 512 KiB | A parcel costs its write a round trip to the farthest voter. 128 KiB hold up a link of 50 Mbit/s for only 30 ms. |
| longest wait | 0.8 s | 2 s | A megabyte takes quiet TCP seven round trips. After 0.8 s it would have gone whole, and stalled the others all the same. |

## What a right answer rests on
The sender names the hash of the very bytes that it leaves out. The receiver puts back only bytes with that hash, from a parcel or from its own entry in that slot. Otherwise the message is lost, as any may be.
Each has a mutant. `TestSeedsWithParcels` treats small commands as large ones under all the random faults.

A slot of a tail is left out only once for each peer and ballot, and word of a parcel is trusted for 4 s. So a wrong guess cannot repeat for ever.

## Results
Real processes over datagrams, `kestrel`, links of 30 Mbit/s, two cores of a busy machine. The leader pauses just after a node has taken 1 MB.

| four pauses, ms | that node's writes resume | the large write |
|---|---|---|
| before | 1,762 to 1,939 | 1,813 to 1,981 |
| after | 534 to 588 | 1,105 to 1,514 |

Leaving out the tail gained less than we guessed. Behind a burst on narrow links, it took the simulator's 1,171 ms to 1,153, because the takeover began so late that no tail was left.
It matters once [the takeover begins on time](bugs/one-pause-stops-writes-for-minutes.md#over-datagrams): the promises then took 380 ms whole, and 200 without their tails.

## The cost
- A write of 512 KiB or more takes a round trip to the farthest voter longer. So do the later writes of its connection. Its origin sends one copy to each voter, and the leader none.
- A parcel shares the read lane, so forwarded reads wait behind it.
- Hashing runs on the loop, once for each peer at a takeover. We did not measure that at 275,000 writes a second.
- A node keeps up to 32 MiB of parcels for 8 s, which `--memory` does not count. It sends at most 4 MiB ahead in that time. Further large values go whole, as before.
