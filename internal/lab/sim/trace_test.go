package sim

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestATraceShowsEveryFlag(t *testing.T) {
	for flag := wire.Flags(1); flag != 0; flag <<= 1 {
		if got := describeFlags(flag); got == describeFlags(0) {
			t.Errorf("flag %#x is shown as %s", flag, got)
		}
	}
}
