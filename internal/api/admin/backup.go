package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/progress"
)

// BackupOptions say where a backup comes from.
type BackupOptions struct {
	// Node is the node to ask. By default it is a voter that does not lead.
	Node string

	// Salvage takes what the node has, without a majority's word that this is everything. By default it asks the node
	// that has the most. It gains a backup where there would be none (nothing was measured), and is off because
	// acknowledged writes may be missing. Use it when the majority is lost for good and the survivors cannot be
	// stopped for perch backup folder. See docs/operations.md, and journal/bugs/salvage-ignores-eras.md for the choice
	// of node.
	Salvage bool
}

// Backup writes a backup to a new file.
func (c *Client) Backup(ctx context.Context, path string, opts BackupOptions) (r *backup.Reader, err error) {
	err = CreateBackup(path, func(file *os.File) error {
		d := download{client: c, options: opts, file: file}
		err := d.run(ctx)
		r = d.reader
		return err
	})
	return r, err
}

// CreateBackup lets fill write a new file, which appears only when it is whole and on disk.
func CreateBackup(path string, fill func(*os.File) error) error {
	if err := CheckIsNew(path); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }() // unless it has been renamed
	if err := errors.Join(fill(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncFolderOf(path)
}

// CheckIsNew fails if a file exists.
func CheckIsNew(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists: choose another name, or remove it first", path)
	}
	return nil
}

// SyncFolderOf makes the name of a new file durable.
func SyncFolderOf(path string) error {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (c *Client) backupSource(s *Survey, opts BackupOptions) (config.Node, error) {
	if err := s.Formed(); err != nil {
		return config.Node{}, err
	}
	if opts.Node != "" {
		return c.cluster.Node(opts.Node)
	}
	if opts.Salvage {
		return c.salvageSource(s)
	}
	var best NodeStatus
	for _, voter := range s.voters() {
		if n := s.node(voter); n.Ready && (best.Name == "" || best.Name == s.Leader || n.Name != s.Leader && n.Share.IsWhole() && !best.Share.IsWhole()) {
			best = n
		}
	}
	if best.Name == "" {
		return config.Node{}, pending("no voter is ready; if the majority is lost for good, --salvage takes what is left")
	}
	return c.cluster.Node(best.Name)
}

// salvageSource returns the node of the cluster that has saved the most, voter or not, and
// tells the operator where more might be found. It passes over the nodes that a forced recovery
// went on without: their logs may be longer, and still lack every write since.
func (c *Client) salvageSource(s *Survey) (config.Node, error) {
	best := *s.foremost
	var shares []share.Share
	for _, n := range s.Nodes {
		if n.ClusterID != best.ClusterID || s.isReplaced(n) {
			continue
		}
		shares = append(shares, n.Share)
		isFurther := n.Saved > best.Saved && n.Share.IsWhole() == best.Share.IsWhole()
		if isFurther || s.isReplaced(best) || n.Share.IsWhole() && !best.Share.IsWhole() {
			best = n
		}
	}
	if _, lacking := (share.Selection{Bins: share.Whole.Span()}).Divide(shares); lacking != nil {
		return config.Node{}, errors.New("the shares of the nodes with the latest log do not add up, so a backup needs one that stores every key, or more keepers: start those, or see perch backup folder")
	}
	for _, n := range s.Nodes {
		if n.ClusterID == best.ClusterID && !s.isReplaced(n) && !n.side().Agrees(best.side()) {
			const advice = "stop the nodes and run perch backup folder on all their folders together, or copy each with --node"
			return config.Node{}, fmt.Errorf("the logs of %s and %s differ or cannot be compared, and they do not show which served last: %s", n.Name, best.Name, advice)
		}
		switch {
		case n.Error != "":
			c.note("%s does not answer, and may have more: if its disk is left, see perch backup folder.", n.Name)
		case n.ClusterID == best.ClusterID && n.Era != best.Era:
			c.note("A forced recovery has separated %s from %s, and it may have other writes: to get them, stop the nodes and run perch backup folder on all their folders together.", n.Name, best.Name)
		case n.ClusterID == best.ClusterID && n.Highest > best.Saved:
			c.note("The log of %s goes on for %d slots beyond this backup: to get them, stop the nodes and run perch backup folder on all their folders together.", n.Name, n.Highest-best.Saved)
		}
		for _, aside := range n.SetAside {
			c.note("%s has set aside %s, which may have more: see perch backup folder.", n.Name, aside.Path)
		}
	}
	return c.cluster.Node(best.Name)
}

// isReplaced reports whether some node has the log of a forced recovery that n has missed.
func (s *Survey) isReplaced(n NodeStatus) bool {
	return slices.ContainsFunc(s.Nodes, func(other NodeStatus) bool {
		return other.ClusterID == n.ClusterID && other.side().Replaces(n.side())
	})
}

func (n NodeStatus) side() replica.Side {
	return replica.Side{Ballot: wire.Ballot{Era: n.Era, Kept: n.Kept}, Version: n.MembersVersion, Chosen: n.Chosen, Lineage: n.Lineage}
}

// CheckBackup reads all of a file, and returns an error unless it is a whole backup.
func CheckBackup(ctx context.Context, path string, notes io.Writer) (r *backup.Reader, err error) {
	err = readShowing(ctx, path, notes, "checking", func(file io.ReadSeeker) error {
		if r, err = backup.NewReader(file); err != nil {
			return err
		}
		return r.Check(func(int) {})
	})
	return r, err
}

// readShowing lets use read a file behind a progress bar, until ctx ends.
func readShowing(ctx context.Context, path string, notes io.Writer, title string, use func(io.ReadSeeker) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = file.Close() })()
	_, _ = file.Seek(0, io.SeekStart) // for a scratch.File; a pipe is at its start anyway
	bar := progress.NewBytes(notes, title, info.Size())
	defer bar.Finish()
	err = use(shownFile{bar.Follow(file), file, bar})
	if errors.Is(err, os.ErrClosed) && ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

// A shownFile keeps a bar at its offset.
type shownFile struct {
	io.Reader
	file io.Seeker
	bar  progress.Bar
}

func (f shownFile) Seek(offset int64, whence int) (int64, error) {
	offset, err := f.file.Seek(offset, whence)
	f.bar.Set(offset)
	return offset, err
}
