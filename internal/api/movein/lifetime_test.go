package movein

import (
	"fmt"
	"math"
	"testing"
)

// A negative deadline would delete the key.
func TestTheLastDeadlineDoesNotOverflow(t *testing.T) {
	const date = 1_800_000_000_000
	l := lifetime{millis: math.MaxInt64 - date + 7}
	if got := l.deadline(dating{millis: date}); got != fmt.Sprint(int64(math.MaxInt64)) {
		t.Errorf("got %s", got)
	}
}
