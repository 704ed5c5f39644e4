# One record of the stream for each batch

## The problem

Each write saved a record of its own, with 9 bytes of key and 24 of header. And an entry showed a failed `SET NX` just as one that ran.

## The record

A record now holds a slot's entries, under the position of the last. It has the hash before them, and readers work out the rest. The hash is the same function as before, so old and new records form one chain. A plain `SET` takes two bytes beyond its body: `+OK`, and that it changed its first operand, are flags.

By itself, with [gathered saves](gathered-saves.md), 10 million keys and 10 million writes, on a busy machine:

| writes in a record | µs to save each | bytes |
|---|---|---|
| 1 | 2.2 | 205 |
| 250 | 1.1 | 173 |

That leaves out the headers that are saved. The cost on the loop was not measured apart.

## Results

- **The same on every node.** Nodes are upgraded at different checkpoints. One has saved an entry without a result, and another replays it with the new release. So commands have new form bytes, and those from earlier logs get no result anywhere.
- **Bounded.** A reply over 1 KiB is left out, and the field is empty. An error in its place would say that the write had failed.
- **RESP2 for every reader,** like `command`.
- An `XADD` with its own field `result` keeps it, as earlier programs expect. Its reply is only its id.

## Mistakes

- Readers at first made up a result for `EXPIRED`. That changed old entries, which the recorded answers of earlier releases showed. The chore has a new form instead.
- Trims at first fell only between records. That is too coarse for the simulator's stream of 20 kB, so a trim may now fall inside one, and saves the first position.
- Marks inside the open record then lay beyond the stream's size. A round of chores in the middle of a batch would have subtracted, wrapped round, and trimmed a young stream. A test of deadlines showed it by chance before it was committed. The size now counts the open record.

## Earlier folders

Three nodes of 580e070, 9c4e987 and 4277865 were each stopped under a load of `INCR`, cleanly and by `SIGKILL`, and started with this code. In all six cases the entries read beforehand were unchanged, the three streams' tails were equal, and the counters added up to the stream's length.
