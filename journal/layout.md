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

## Assertions

`replica/invariants.go` checks the order of the log's marks, that the permit covers all that a report or a release will count as received, and that a write still has its marks when it runs.
They are on in production, and cost a few comparisons for each flush and each write. They test only the node's own bookkeeping, never a field of a message, so a peer or a client cannot trip one.
`FuzzPeerMessage` holds that for peers, and `FuzzClientInput` and the simulator's traffic for clients.
