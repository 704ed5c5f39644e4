package roster

import (
	"errors"
	"testing"

	"github.com/perchdb/perch/internal/protocol/share"
)

// ErrVotersAreWhole is the reason for refusing whatever would give a voter a share.
var ErrVotersAreWhole = errors.New("a voter must store every key")

// votersMayShare lets data exceed one machine (R37). It is off until restores, audits and recoveries have been
// attacked with it: see journal/shares-for-voters.md. Turn it on only to try that, with the build tag votershares.
// Tests have it on.
var votersMayShare = testing.Testing()

// CheckVoterShare returns ErrVotersAreWhole if this build gives no voter such a share.
func CheckVoterShare(s share.Share) error {
	if !s.IsWhole() && !votersMayShare {
		return ErrVotersAreWhole
	}
	return nil
}

// ShutGate makes this build like a release until a test ends. That test must not be a parallel one.
func ShutGate(t testing.TB) {
	votersMayShare = false
	t.Cleanup(func() { votersMayShare = true })
}
