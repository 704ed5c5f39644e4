# Details of the roster

The rare cases, thresholds and reasons behind [the manual's page](../../docs/operations.md#the-roster). They do not cover every feature. Where the two differ, the manual is right.

## Writes wait for earlier writes
This section holds while [notices](../notices.md) are off. Writes take effect in log order, whatever their keys. So a write waits for its own responders, and also for those of every earlier write that is still in flight.
A narrow range gains about the gap between the writes that wait for a far region: 100 ms if there are ten a second, and 2 ms if there are five hundred.
Its slowest writes are as slow as theirs, unless they are very rare. Writes to different narrow ranges hold each other up in the same way.

Narrow ranges therefore pay most when one region does nearly all the writing. The `log order` line of `perch roster show` says when other writes set a range's latency, and which.

## What the planner does
Twice a second, each node sends the leader a bounded random sample of the keys that its clients read and write. The leader keeps
30 s of them. It chooses responders by region, so a reader that joins a region responds for what that region does.

- **It adds a region** to a range about a second after the region starts reading it.
- **It drops a region** from a prefix that takes at least 0.2% of the writes, once the samples show that the region hardly reads it. That takes
  5 s if the region reads 400 keys a second or more, and up to 30 s if fewer. Readers that move away are dropped after 30 s.
- **It drops no region for nothing.** A prefix leaves the range of every node only if its writes gain 5 ms on average, counting their wait for earlier writes.
  So without notices, while every region is awaited by over about 200 writes a second, the roster stays wide, and reads stay local wherever their readers move.
- **It leaves reads local.** It never sets out to forward more than 0.15% of a region's reads, over all ranges, and repairs the
  roster if 0.3% are. Below that, [the cost model](../planner.md#the-cost-of-a-set-of-responders) decides.
- **It finds prefixes** wherever the written keys branch, in their first 96 bytes, and knows no delimiters. Keys that it has not seen
  written stay with every node, unless they share a prefix with those that it has. A range that is no longer written goes back to every node.
- **It does not flap.** A drop must win by a factor of two. A region that was added stays for at least 15 s, and twice as long each
  time that it has to be added again, up to an hour. A new leader starts from the roster as it is.
- **It decides which ranges get [stop times](clocks.md)**, and counts what those add to a write.
- **It places the leader** where the slowest writes, and then all writes, are quickest, stop times included. Below about ten writes a second it goes by distance alone.
  So `perch leader move NODE` lasts only if no other voter is clearly better placed.

## Budgets and pins
```toml
write_budget = "300ms"   # in the cluster file; this is the default
```
If the file sets it, it also limits [stop times](clocks.md#what-they-cost). The budget never takes local reads from a region that makes real use of them. `perch status` lists the ranges that are over it, and why:

```
Over budget, from the start up to the end: writes from aps take 322 ms, over the budget of 300 ms: they wait for sae, which reads 990 of these keys a second.
```

| command | effect on the keys that begin with PREFIX |
|---|---|
| `perch roster strict PREFIX [BUDGET]` | Writes come first. A region that would hold them beyond the budget does not respond, however much it reads. The budget holds only while writes to other keys are within it too. |
| `perch roster pin PREFIX RESPONDER...` | Exactly these nodes or regions respond, or `'*'` for all. The planner leaves them alone. |
| `perch roster unpin PREFIX` | Ends either. The keys follow the next wider order, or else the planner. |

A strict budget limits the responders of its own keys, and no others. If [earlier writes](#writes-wait-for-earlier-writes) to another range break it, `perch status` lists it as over budget and names that range.
Give that range a strict budget as well, or all keys with `perch roster strict ""`.

Each replaces the earlier order for that prefix, and keeps those of longer ones. They used to go too, so `strict ""` silently erased every pin.
The leader now cuts the narrower orders out, and logs one change for each piece that is left (`roster/narrower.go`). That needs no feature level. Keeping the prefixes in the roster would need one, and a new format of checkpoints.
It would mend two limits: an order that equals the wider one merges with it, and one that is given within a write's time of the wider one may be replaced. `perch roster pin "" '*'` turns the planning of ranges off.

## Limits
- Forwarded reads on one untagged connection go one at a time, and each delays the reads behind it. When readers move to a region that does not respond for their keys,
  its shared connections stall for a second or two. Even a few forwarded reads a second show in their p99. Pin such a prefix to every node.
- Ranges are intervals, so whatever tells regions apart must come before the part of a key that varies without bound.
  `match:euw:17` and `game:3:euw:17` can be told apart, and `match:17:euw` cannot: such keys stay local everywhere, and their writes wait for every region.
- Orders may grow the roster to 256 KiB, and the part under the prefix that one user administers to 32 KiB. A range counts as 64 bytes, its first key and its responders' names,
  and each prefix takes up to two. So one such user has room for about 200 short prefixes. An order that would pass a bound is refused, unless it does not enlarge the roster.
  A prefix has at most 4 KiB, as a key does. To remove a longer one that an earlier release accepted, unpin the start of it with `--all`.
- The planner keeps the roster to 256 ranges, most written first. Each prefix takes up to two.
- A region that reads nothing at all for 30 s, while others do, is dropped from the ranges whose writes it slows. When its clients
  return, their reads of those ranges are forwarded for about a second. Pin a prefix if that will not do.
- While no region reads, as during a first load, nothing is dropped.
- A region that reads only a few keys a second gives too little evidence, and stays a responder for all but the most written prefixes.
