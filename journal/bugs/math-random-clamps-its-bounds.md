# `math.random` clamped its bounds to 2³¹

Status: fixed.

Suspected by the review of c38c3840, and shown on real processes while [its leads](../verdicts.md) were checked.

**How it showed.** `math.random(1e12, 1e12+5)` gave 2147483648, with no error.

**Cause.** `mathRandom` in `data/script/math.go` reads its bounds with `arguments.integer`, which clamps them to ±2³¹.

**Fix.** From feature level 2 the bounds may reach ±2⁵³, and larger ones are an error. Valkey 9.1.0 is no model here: it gave -727379966 for that call, and refused `math.random(1e12)` as an empty interval.
After `math.randomseed` the generator is Redis's, which has only 2³¹ values to spread over the interval.

**Tests.** `script.TestARandomNumberIsWithinItsBoundsOrRefused` failed before. `kv.TestRandomNumbersTakeWideBoundsFromLevelTwo` has a mutant.
