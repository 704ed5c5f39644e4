# A crafted input passed for the one that an import had begun

Status: fixed.

Found by the developers, who had listed it as a limit.

**How it showed.** Between two runs, one value changed from "approved" to "rejected". The second run went on from the saved place, and reported success with the old value. The same pair on two lines of one key passed the check for repeated keys.

**Cause.** All three checks of the input used XXH3 with a known seed. Eight chosen bytes make it ignore the next eight.

**Fix.** The place file has a SHA-256 of the records. The checks for repeated keys, and for a file that changes while it is read, use a secret seed.

**Tests.** `bulk.TestACraftedInputDoesNotPassForTheOneThatWasLoaded` and `TestCraftedValuesDoNotHideARepeatedKey`.

**Cost.** One SHA-256 of the input, which we did not time. An import that an earlier release began starts again from its first line.
