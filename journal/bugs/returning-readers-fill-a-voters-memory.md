# Readers that return together take a voter past its memory

Status: open.

Found by a tester of memory.

**How it shows.** Seven far readers missed 200 MB of writes, and started together. A voter of 256 MiB reached 379.

**Cause.** The sender in `replica/feeding` gives each peer a window of 16 to 48 MiB, and reads a copy from disk for each. No bound is shared.

**Test.** `sim.TestReadersThatReturnTogetherShareOneBound` is expected to fail. It counts the bytes on their way from one voter to eight readers.
