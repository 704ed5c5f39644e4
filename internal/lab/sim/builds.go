package sim

import (
	"cmp"
	"context"
	"errors"

	"github.com/perchdb/perch/internal/api/admin"
	levels "github.com/perchdb/perch/internal/protocol/version"
)

// A Build is a binary, as far as nodes can tell one from another.
type Build = levels.Range

// readsItsDisk stands in for the check with which a real node starts (R29).
func (n *Node) readsItsDisk() bool {
	boot := n.disk.boot()
	n.TooOld = n.Build.CheckSaved("the disk", boot.Checkpoint, boot.Entries)
	return n.TooOld == nil
}

// stopsIfTooOld ends the process if the reason is its build.
func (p *process) stopsIfTooOld(reason error) bool {
	if !errors.Is(reason, levels.ErrOldBuild) {
		return false
	}
	p.node.logf("halt with %v: %v", p.build, reason)
	p.world.probes["an old build stopped"]++
	p.node.TooOld = reason
	p.end()
	return true
}

func (w *World) firstBuild() Build {
	if w.options.Newest {
		return cmp.Or(w.options.Build, levels.Build)
	}
	return Build{}
}

func (w *World) raiseToNewest() {
	w.Perch(w.File(), "upgrade", func(ctx context.Context, c *admin.Client) error {
		_, err := c.Upgrade(ctx)
		return err
	}).Must()
}
