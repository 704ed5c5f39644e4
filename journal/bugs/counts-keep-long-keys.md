# After `DBSIZE`, long keys took memory that nothing bounded by size

Status: fixed.

Suspected in a review of c38c3840, and then shown on real processes.

**How it showed.** A node of 128 MiB counted its keys, and then took 16,000 keys of 4 KiB. Its peak was 14 MiB higher than it is now, in one run of each.

**Cause.** The changed keys, and the starts of the counted stretches, were bounded only in number.

**Fix.** Each set is bounded in bytes, by a 64th of the store's memory.

**Tests.** `store.TestCountsKeepLittleMemoryHoweverLongTheKeys`, with a mutant.

**Cost.** With keys of over 64 bytes, a count beyond memory walks all keys again after fewer changes.
