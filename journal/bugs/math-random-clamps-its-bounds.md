# `math.random` clamps its bounds to 2³¹

Status: open.

Suspected by the review of c38c3840, and shown on real processes while [its leads](../verdicts.md) were checked.

**How it showed.** `math.random(1e12, 1e12+5)` gave 2147483648, with no error.

**Cause.** `mathRandom` in `data/script/math.go` reads its bounds with `arguments.integer`, which clamps them to ±2³¹.

**Test.** `script.TestARandomNumberIsWithinItsBoundsOrRefused` is expected to fail.

**What is left.** No fix has been tried. One would change a logged command's result, so it must be tied to a feature level. Valkey 9.1.0 is no model here: it gave -727379966 for that call, and refused `math.random(1e12)` as an empty interval.
