# The window's spill used up the headroom, and writes stayed refused

Status: fixed. No release had it.

Found by a tester of [the spill](small-node-loads-the-whole-window.md), on real processes.

**How it showed.** A voter with 550 MiB of free disk restarted with 512 MiB of memory in place of 12 GiB. It then had 43 to 147 MiB free, and every `SET` got `OOM` for good.

**Cause.** The spill wrote until the disk refused it. Only writes turn the window over and free its file, and that file was what got them refused.

**Fix.** A scratch file grows only while twice the headroom stays free, which is where the store first gives way (`Store.CanSpare`). The tokens' indexes ask too. A spill that fails gives its bytes back.

**Test.** `window.TestASpillTakesOnlyWhatTheDiskCanSpare`, with a mutant.

**Cost.** A node that is short of both memory and disk keeps the rest of the window in memory, up to 512 MiB, until writes have turned it over.
