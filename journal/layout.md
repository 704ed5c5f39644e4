# Packages that show the design, and a digest that proves a move

## The problem

`internal` had 43 folders side by side. Nothing showed which of them a right answer rests on, the data imported the protocol's loop for its types, and several redesigns were about to edit the same files.

## Proving that a move changes nothing

The simulator's digest hashed only each message's sender, receiver, lane and time. A deliberate change to the fork hash left 40 seeds' digests the same. It now covers every encoded message and save.
The same change to the fork hash now alters all 40. Encoding cost about 15% more processor time in 64 seeds of `TestSeeds` (24.1 s against 20.8, one run each).

```sh
go test ./internal/lab/sim -timeout 1h -digests /tmp/before    # and again after the change
```

All 7,113 runs of the simulator's tests had the same digests before and after the move. Giving the reports one owner, in `protocol/reports`, was checked on 78 of those runs.

## What moved where

- `machine` has what the data and the protocol say to each other. We first meant to move only `Op` and `Mutation`, but the store also needs `Boot`, `Save`, `History` and `Room`.
- `protocol/calendar` left `health`. Keys end by the calendar, so it is not true that a mistake there costs only time. `Link` went with it, since its samples are the calendar's and the clock's evidence.
- `api/server` still imports `replica`, for `Status` alone.

## Cutting the replica

`Replica` had 441 functions, methods or not, and each could reach all of its 323 fields. Of its 56 files, 48 called each other in one cycle. Three redesigns were about to edit it.
So its parts became packages under `replica/`. None can import it. Each owns its state, reads a view, and returns values.

| step | package | functions left | what was hard |
|---|---|---|---|
| a type for the awake clock | `sys/awake` | 441 | Fourteen other packages take that clock. |
| the table of peers | `peers` | 409 | One struct had 35 fields, for eight concerns. |
| one phase | `phase` | 407 | The states overlap: a process can be frozen, and then stop. |
| health | `monitor` | 380 | The leader's place depends on the stamps' costs. |
| intake | `intake`, `pressure`, `shipping` | 336 | Each command that starts changes whether the next may. |
| founding and restarts | `founding`, `restart` | 304 | Nothing: both only read the table. |
| the clocks and the stamps | `clocks`, `stamping` | 277 | Closed time and other fixes had added 16 meanwhile. |
| the link's view, the members' bounds and the samples | `nearby`, `peers`, `sampling` | 258 | Nothing. Others had brought it to 263. |

Count them with `git grep -hE '^func .*\*Replica[,)]' -- 'internal/replica/*.go' ':!*_test.go' | wc -l`.

### What we chose

- **Only the awake clock has a new type.** That is enough to keep it apart from the monotonic one, which stays a `time.Duration` in `wire.Time`. A type for that too would have touched the gate, the data and the server, while others were editing them.
  So the monotonic and the wall clock can still be mixed up. To convert at the replica's edge would have left the other packages untouched, but also every mistake possible, so they take the type.
  We found the variables by following each use of the clock through the type checker. No variable was on both clocks.
- **A part keeps its own state for each peer,** in a `peers.Each`, which is a slice by the peer's index. Exported fields would have let any part write any other's. We did not try a map: the feed looks up every peer in every flush.
- **The intake returns its steps one at a time.** A list would not do: it would have to predict what the origin does with each, since the bytes in flight decide on the next. A command that need not wait allocates nothing, so the spare ticket that avoided that has gone.
- **The monitor is given the costs of all places as values,** and not a function that works them out. The leader now computes them five times a second even when the traffic decides.
- **The phase is partly derived.** `recovery.Seal` freezes and thaws a process in three places, and a copy of that could go stale. Leaving is no phase: a node that leaves still votes and grants.
- **Views are not free.** At first the simulator took 6 to 10% more processor time. The intake's view put a refusal into words in every flush of a node that had not joined, and the restart's view was copied at every call.
  The first is now made only if commands wait, and the second is passed by its address. That gave back 3.5% (190 s against 197, one run each).
  On three real nodes of a busy machine, four runs each, the phase, the monitor, the intake and the founding showed no cost beyond the noise: 33 to 41 thousand writes a processor-second against 35 to 41, and 817 to 912 thousand reads against 732 to 1,060.

### What the digests showed

- They caught one slip. With `MayGrant` true only in the phase `Joined`, and `MayFollow` in `pickFeed`, 18 runs of forks differed. A process that has stopped still grants itself leases, which it cannot use. That stays as it was.
- Up to three runs with collections, as in `TestCollectionSeeds`, differ from one run to the next, also before the cut. The origin estimates the work of `SPOP` with unseeded dice, and the estimate is in the log. Each line now names its script, since it took a search to find that test.
- A command that the log has deferred sends its parcel again, but does not wait for it, because nothing notes when that was sent. It costs only time, and stays as it was.

We compared 2,237 runs across the phase, the monitor and the intake together, 1,060 across those and the founding, and 2,032 across the stamps. Every mutant that patched the replica was moved with its guard.

## Assertions

`replica/phase` checks the steps between phases, and `replica/invariants.go` checks the order of the log's marks, that the permit covers all that a report or a release will count as received, and that a write still has its marks when it runs.
They are on in production, and cost a few comparisons for each flush and each write. They test only the node's own bookkeeping, never a field of a message, so a peer or a client cannot trip one.
`FuzzPeerMessage` holds that for peers, and `FuzzClientInput` and the simulator's traffic for clients.
