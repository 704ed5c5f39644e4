package keeper

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync/atomic"

	"github.com/perchdb/perch/internal/vault"
)

// emptyRounds is how long a location that has had backups must be empty before they begin again there.
const emptyRounds = 20

var (
	errElsewhere = errors.New("the backups' location is empty at this node, and not at others: mount the same volume at every node, and give them all the same `to`")
	errEmptied   = errors.New("the backups' location is empty, or lacks its heartbeat: if a volume is missing, mount it")
)

// A location is what a node knows of the place that its settings name.
//
// A volume that is not mounted looks like a new folder. Backups there would fill the node's own disk, and
// let it trim log that the real location lacks. So nobody writes to an empty location while another voter
// reports one that is not, and one that has become empty is first given time to return.
type location struct {
	// record is a file that names the last location in which this node found backups. The node may restart without its volume.
	record string

	id       uint32 // as in vault.Heartbeat
	hasBegun bool   // this node has found backups there, in this process or an earlier one
	wasFound bool   // in this one
	empty    int    // rounds for which it has had none
	failures int    // rounds in a row in which it could not be read

	isLacking atomic.Bool // what peers are told
}

// MayHaveLocation implements replica.Backups.
func (k *Keeper) MayHaveLocation() bool { return !k.location.isLacking.Load() }

// noteFailure keeps a node that cannot reach the location from holding up those that can.
// What it found there earlier counts for emptyRounds, since the location may have been replaced.
func (l *location) noteFailure() {
	l.failures++
	if !l.wasFound || l.failures > emptyRounds {
		l.isLacking.Store(true)
	}
}

// noteLocation takes the heartbeat that a round has read or written.
func (k *Keeper) noteLocation(beat vault.Heartbeat, role Role) {
	l := &k.location
	l.failures = 0
	name := fmt.Sprintf("%016x %s\n", role.Cluster, k.schedule.To)
	if !l.hasBegun {
		recorded, _ := os.ReadFile(l.record) // There may be none.
		l.hasBegun = string(recorded) == name
	}
	l.isLacking.Store(beat.Node == "")
	if beat.Node == "" {
		l.id = 0
		l.empty++
		return
	}
	if !l.hasBegun {
		if err := os.WriteFile(l.record, []byte(name), 0o600); err != nil {
			k.log.Warn("cannot record that the backups have begun", "error", err)
		}
	}
	l.hasBegun = true
	l.wasFound = true
	l.empty = 0
	if beat.Location != 0 {
		l.id = beat.Location
	}
}

// isUsable reports whether this node may write there. If that is worth a warning, it says why not.
func (l *location) isUsable(role Role) (bool, error) {
	switch {
	case l.empty == 0:
		return true, nil
	case role.PeerHasLocation && l.empty > missedBeats: // Until then, the peer may not have looked.
		return false, errElsewhere
	case l.hasBegun && l.empty <= emptyRounds:
		return false, errEmptied
	}
	return !role.PeerHasLocation, nil
}

func (l *location) identity() uint32 {
	if l.id == 0 {
		l.id = 1 + rand.Uint32N(math.MaxUint32)
	}
	return l.id
}
