package contention

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestOnlyLossesInARowEarnATurn(t *testing.T) {
	var turns Turns
	key := Key{User: 1, Hash: 7}
	for range 10 { // These were open together.
		turns.Lose(key, 0, 100*ms)
	}
	turns.Lose(key, 200*ms, 300*ms)
	if turns.IsOn() {
		t.Error("two tries have earned a turn")
	}
	turns.Lose(key, 400*ms, 500*ms)
	turn := turns.Of(key)
	if got := turn.Delay(600 * ms); got != 400*ms {
		t.Errorf("a write waits for %v", got)
	}
	if turns.Of(Key{User: 2, Hash: 7}) != nil {
		t.Error("another user's writes wait")
	}
	turns.Win(key)
	turns.Age(700 * ms)
	if turn.Delay(600*ms) != 0 || turns.IsOn() {
		t.Error("the turn has outlasted a success")
	}
}
