package roster

import (
	"errors"
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// ErrTooManyDrained is the reason for refusing a change that would leave a majority of the voters drained.
var ErrTooManyDrained = errors.New("every majority needs a voter that is not drained, to lead and to answer reads")

// WithDrain returns the view after d, or v itself if d would drain a majority of the voters (R40).
// The version stays, since nobody's vote changes.
func (v *View) WithDrain(d *wire.Drain) *View {
	members := slices.Clone(v.Members)
	for i, m := range members {
		if d.Covers(m) {
			members[i].Drained = !d.Ends
		}
	}
	if !d.Ends && IsMostlyDrained(members) {
		return v
	}
	return New(v.Version, members, v.Ranges)
}

// IsMostlyDrained reports whether the drained voters among members are a majority.
func IsMostlyDrained(members []wire.Member) bool {
	drained := slices.DeleteFunc(slices.Clone(members), func(m wire.Member) bool { return !m.Drained })
	return len(VotersOf(drained)) > len(VotersOf(members))/2
}
