# `SCAN` failed on a healthy cluster while many keys fell due

Status: fixed.

Found by a test of the fixes for expiry, by someone who did not write them. No release had it.

**How it showed.** With 100,000 keys due at once, one `SCAN 0` got `NOLEASE` in 2 runs of 5.

**Cause.** A scan [ends the overdue keys that it meets](../overdue-keys.md), and starts again. Each try ended a thousand, and met the next thousand, until it had used its eight.

**Fix.** Unless a step has reached the last key of all, its next try stops at the last key that it has ended, and returns its cursor.

**Test.** `kv.TestAStepOfAScanEndsOverdueKeysOnlyOnce` failed before the fix.

**Cost.** Such steps are short or empty. `KEYS` has no cursor, so it is still refused while it would have to end more than eight writes can.
