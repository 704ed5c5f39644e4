# An empty `--undo` ran a plain import over every later write

Status: fixed.

Found by a tester of the operator's tools.

**How it showed.** `perch import "$BEFORE" --undo "$UNSET"` replaced every key with its old state, and exited 0. All 99 later purchases were gone.

**Cause.** Most commands took an empty value for a flag that was left out. `--time` and `--can-stop` each had a check of their own.

**Fix.** `refuseEmptyFlags` reads the words of every command before that runs, and refuses any flag whose value is empty, or whose list has an empty part. So a new flag is covered as it is written.

The rights of `perch user` are the one exception. `--admin ""` is the manual's way to make an administrator, and there is no other spelling for all keys. That command only prints a table. `perch export --prefix ""` is refused: a later `--mirror` of that file would delete keys everywhere.

**Not chosen.** To look at each flag after parsing misses an empty value that a second one replaces, and cannot read flags that keep no text. To wrap each flag's value changes the defaults that the help shows.

**Test.** `TestEveryFlagRefusesAnEmptyValue` walks all commands and flags.

**Cost.** A script that passed an empty flag on purpose must leave it out.
