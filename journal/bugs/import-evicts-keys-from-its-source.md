# An import made its source evict keys

Status: fixed.

Found by a test of the import by someone who did not write it.

**How it showed.** A Redis that was 80% full evicted 214 of 900 keys, which were then in neither store. The import reported success.

**Cause.** It asked for 512 values at once, whatever their size. Replies that wait to be sent count against `maxmemory`.

**Fix.** One pipeline is in flight at a time, within a budget: a sixteenth of the source's free memory, from 16 KiB to 1 MiB. `STRLEN` and `MEMORY USAGE` give the sizes first. A collection beyond the budget is read in pages that begin with one member, and grow by the sizes seen. If its memory shows that larger members are still to come, pages have four members. If `evicted_keys` rises all the same, the import says so and fails.

**Cost.** One more round trip for each 512 keys, and at most 1 MiB for each round trip. No command limits a page by bytes, so the budget is an estimate. Where `MEMORY USAGE` is refused, each collection takes several round trips, with up to 64 members to a page. A source with no room for one value evicts for any reader.

**Tests.** `compat.TestAnImportAsksForFewBytesAtOnce` and `movein.TestWhatIsLeftOutIsNamed`.
