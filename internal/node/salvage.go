package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/perchdb/perch/internal/config"
	"github.com/perchdb/perch/internal/kv"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/store"
)

const salvageMemory = 256 << 20

// Salvage says how to make a backup from a folder that no node is running on.
type Salvage struct {
	Folder  string // a node's data folder, or one that was set aside in it
	Scratch string // an empty folder to work in
	SkipLog bool   // take the saved state alone

	// Fatal is called, from any goroutine, on meeting damage. It must end the process.
	Fatal func(error)
}

// WriteBackup writes the saved state, and the writes that are only in the log, to a file.
func (s Salvage) WriteBackup(ctx context.Context, file io.ReadWriter) (err error) {
	copied, err := store.OpenCopy(s.Folder, s.Scratch, s.SkipLog, store.Options{Memory: salvageMemory, Fatal: s.Fatal})
	if errors.Is(err, store.ErrDamaged) && !s.SkipLog {
		return fmt.Errorf("%w; if only the log is damaged, --skip-log takes the saved state without the latest writes", err)
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, copied.Close()) }()
	boot := copied.Boot()
	if boot.Checkpoint == nil {
		return fmt.Errorf("%s is the folder of an empty node", s.Folder)
	}
	err = replica.Replay(boot, kv.NewMachine(copied), func(save *replica.Save) error {
		return errors.Join(copied.SaveState([]*replica.Save{save}), ctx.Err())
	})
	if err != nil {
		return err
	}
	return copied.WriteBackup(ctx, struct{ io.ReadWriter }{file}, kv.Head) // The file is the caller's to close.
}

// hasOtherVoter reports whether a peer could repair this node. It goes by the membership that
// the node last saved, since the cluster file may list voters that never joined or have left.
// Only a folder that no release since the first has run on leaves it to the file.
func hasOtherVoter(dir string, c *config.Cluster, self string) bool {
	if voters := store.SavedVoters(dir); voters != nil {
		return slices.ContainsFunc(voters, func(name string) bool { return name != self })
	}
	return slices.ContainsFunc(c.Nodes, func(n config.Node) bool { return n.Voter && n.Name != self })
}

func (n *node) logSetAside() {
	for _, aside := range n.store.SetAside() {
		n.opts.Log.Warn("data is set aside, until an operator removes it; `perch backup folder` makes a backup from it",
			"folder", aside.Path, "size", humanize.IBytes(uint64(aside.Bytes)), "reason", aside.Reason)
	}
}
