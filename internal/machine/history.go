package machine

import (
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A History keeps this many processes up to the last that joined, and this many in all.
const (
	PastProcesses = 32
	maxProcesses  = 64
)

// History is what a disk remembers of the processes that ran on it. Only a forced recovery goes by it.
// A process that is missing costs the operator a question.
type History struct {
	Processes []wire.Incarnation `json:"processes"` // oldest first; never changed in place

	// Since is the slot from which Processes is complete. The disk has caught up past any other disk's
	// Join before it. It is zero if the disk's past is unknown, as with a folder of an earlier release.
	Since wire.Slot `json:"since"`

	// LogIsCut says that the log has lost writes that were synced, and that no process has
	// joined since. The disk keeps this with its log.
	LogIsCut bool `json:"-"`
}

// NextHistory returns the History for a process that starts on this disk. The host
// must sync it, and put it in the Boot, before it calls New.
func (b Boot) NextHistory(self wire.Incarnation) History {
	h := b.History
	h.Processes = append(slices.Clone(h.Processes), self)
	if len(h.Processes) > maxProcesses {
		h.Processes = slices.Delete(h.Processes, PastProcesses, PastProcesses+1)
	}
	// An empty disk has no past. One that has lost its History vouches for no earlier process.
	if b.Checkpoint == nil || b.SavedHistory {
		h.Since = max(h.Since, 1)
	}
	return h
}
