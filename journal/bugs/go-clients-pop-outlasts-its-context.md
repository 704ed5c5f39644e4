# The Go client's pop outlasted its context

Status: fixed.

Found by a reading of the Go client, by someone who did not write it. It was reproduced against a fake node.

**How it showed.** While the nodes refused writes, a blocking pop went on trying for up to `Options.Timeout` after its context had ended. It could then take an element.

**Cause.** Attempts run without the caller's context, so that no element is abandoned.

**Fix.** An attempt that no node may have run ends with the context. One that may have taken an element still waits for it, as `Send` now says: to return at once would lose it.

**Test.** `client.TestAPopThatNoNodeTakesEndsWithItsContext` has a mutant.

**Cost.** None.
