# A node that returns after a bulk load takes three times its memory

Status: open.

Found by a tester of memory.

**How it shows.** A voter missed 20,000 `SADD`s of 1,000 members. On its return it took 777 MiB, with `--memory` at 256.

**Cause.** `easyBacklog` in `replica` allows 16,384 waiting commands whatever the memory, and `apply.Slot.weight` counts anything under 8 KiB as one. But each is parsed on receipt, at 24 bytes a word.

**Test.** `replica.TestABacklogOfManyWordsSlowsTheLogBeforeItFillsASmallNode` is expected to fail. It measures the live heap of the waiting commands.
