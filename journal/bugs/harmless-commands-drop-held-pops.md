# Commands that would have deleted nothing dropped a held job

Status: fixed.

A tester of [the escrow](../putting-back.md) saw the first case. A search of every place that ends a source found the others.

**How it showed.** A pop in doubt had emptied its key. One of these followed, and the job never came back:

| command | had the job still been there |
|---|---|
| `ZREMRANGEBYRANK q 0 -1` or its kin on a list, or `LTRIM q 1 0` on a set | `WRONGTYPE` |
| `RENAMENX batch q`, or `COPY batch q` without `REPLACE` | It would have been refused. These are how a program refills a queue without losing anything. |
| `SUNIONSTORE q q more`, `ZRANGESTORE q q 0 99` and their kin, even if the key was not empty | It could have been in the result. |

**Cause.** The escrow took each of them for a deletion of the key. It did not know a source's type.

**Fix.** A source has the type of its latest pop, and only a trim of that type ends it. A whole new value ends it only if the command is meant to replace one.
`RENAMENX` may now bring two sources to one key. One joins the other, by height, so that a return finds its key in few steps. A list of sources for each key was rejected: every change of a TTL would walk it, at no charge.

**Test.** `kv.TestHeldElementsEndOnlyWithWhatWouldHaveDeletedThem`, with five mutants.

**Cost.** A member that `SINTERSTORE q q other` would have dropped comes back, as it does after `SREM`. A string or a hash under the key still ends its source, even if it came by `SETNX`, since no push could succeed there.
Level 4 is frozen, and keeps the old rule. So do the pops of 0.11's edges and Go clients.
