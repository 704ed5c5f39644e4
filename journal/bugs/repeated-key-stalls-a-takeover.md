# Receiving again a write that named one key many times took quadratic time

Status: fixed.

Suspected by the review that listed the bugs of 580e070, and then shown by the developers.

**How it showed.** Only in a microbenchmark: 1.24 s for 20 slots that each named one key 10,000 times, when a new ballot overwrote them.

**Cause.** The gate put one mark on the key for each mention. Each old one was then taken out from under all the new ones.

**Fix.** A write marks each of its keys once.

**Tests.** `gate.TestAKeyThatAWriteNamesManyTimesIsMarkedOnce` fails under the mutant `trap/key_is_marked_once`.

**Cost.** None.

**Second reading.** `add` leaves the new mark last among those through its slot, so a second mention always finds it, also when a ballot overwrites the middle of the log.
Reading `seek` and `drop` showed no other way to make one write cost more than its keys and the marks in flight. That was not measured.
