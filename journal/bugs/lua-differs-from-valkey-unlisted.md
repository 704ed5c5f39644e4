# Four scripts silently got other answers than in Redis

Status: fixed. The fix applies from feature level 1.

Found by a comparison of scripts with Redis, by someone who did not write the evaluator.

**How it showed.** `t[n] = new()`, where `new` raises `n`, stored at the old `n`. `math.randomseed(42)` gave other numbers. `%#010x` was two characters too wide, and `tonumber('+7', 8)` was nil.

**Cause.** Lua uses a local variable in place, and Perch copied it before it evaluated the rest of the expression. The other three used Go's rules where Lua uses C's.

**Fix.** `machine.latest` reads such a variable again, in arithmetic, comparisons, indexing, assignments and the keys of a constructor. `script/clib.go` has C's rules for integers, infinities and zero bytes in `string.format`, for `tonumber`, and for the generator that a seed selects.
A script that sets no seed still draws other numbers in each run.

**Left as it is.** `load`, and cjson's settings of depth, buffers and invalid numbers, are still missing. A script that uses one gets an error, and the list of differences now names them.

**Cost.** One more test in each such operation, and no more steps. As in Valkey, `%s` now ends a string of under 100 bytes at a zero byte.

**Tests.** `script.TestTheMendedLanguageIsValkeys` compares over 5,000 scripts with Valkey 9. `script.TestOlderLogsKeepTheirAnswers` pins both levels.
