package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/vault/rebuild"
	"github.com/perchdb/perch/internal/vault/scratch"
)

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE|LOCATION",
		Short: "Form a new cluster from a backup",
		Long: `Form a new cluster out of all the nodes in the cluster file, which must be running
and empty, with the data of a backup. Run it in place of perch init. The cluster
may have any name, size and regions, and its log goes on from the backup's position.
If it is interrupted, run it again with the same nodes and the same backup.

The source is a backup file, or the folder or S3 location of scheduled backups.
Those need --key, and can be restored to any --position or --time that they cover.
While a cluster still backs up there, the end moves, so a repeat may not finish an
interrupted restore. A file from perch backup extract has no such trouble.`,
		Example: "  perch restore --config new-cluster.toml monday.perch\n" +
			"  perch restore --config new-cluster.toml s3://backups/perch --key backup.key --time 2027-01-08T14:30:00Z",
		Args:             cobra.ExactArgs(1),
		PersistentPreRun: cleanUpOnSignals,
	}
	var from extraction
	from.declare(cmd)
	dir := cmd.Flags().String("scratch", ".", "a `folder` with room for twice the data, in which to work on scheduled backups")
	return withCluster(cmd, func(cluster *config.Cluster, args []string) error {
		login, err := logIn(cmd, cluster)
		if err != nil {
			return err
		}
		if login.TLS != nil {
			from.roots = login.TLS.RootCAs
		}
		source := restoreSource{cmd: cmd, path: args[0], dir: *dir, isSplit: hasPartialVoter(cluster)}
		defer source.close()
		if namesVault(cmd, source.path) {
			request, err := from.request(cmd, source.path)
			if err != nil {
				return err
			}
			request.Spreads = source.isSplit
			source.vault = &request
			defer func() { source.vault.Release() }() // Each share reads the same objects again.
		}
		c := admin.NewClient(cluster, login, cmd.ErrOrStderr())
		r, err := c.RestoreFrom(cmd.Context(), source.open)
		if errors.Is(err, errNoScratch) {
			return fmt.Errorf("%w: name another folder with --scratch", err)
		}
		if source.vault != nil && errors.Is(err, admin.ErrUnfinished) {
			return fmt.Errorf("%w\nThat cannot finish a restore whose end has moved, as it does while a cluster still backs up to %s. "+
				"Then stop the new nodes, empty their data folders, and restore a file from perch backup extract", err, source.path)
		}
		if err == nil {
			err = c.AddShares(cmd.Context())
		}
		return describeBackup(cmd, r, err, "The cluster is restored, and takes writes.")
	})
}

func hasPartialVoter(c *config.Cluster) bool {
	return slices.ContainsFunc(c.Nodes, func(n config.Node) bool { return n.Voter && !n.Share.IsWhole() })
}

// A restoreSource makes the files that a restore sends, and keeps one at a time.
type restoreSource struct {
	cmd       *cobra.Command
	path, dir string
	vault     *rebuild.Request // nil if path is a file
	isSplit   bool             // some voter has a share
	made      *scratch.File
}

// open is an admin.Source.
func (s *restoreSource) open(wanted share.Share) (path string, err error) {
	ctx, path := s.cmd.Context(), s.path
	if s.close(); s.vault != nil {
		return s.make(*s.vault, func(r rebuild.Request, out io.Writer) (err error) {
			if r, err = r.Pinned(ctx); err != nil {
				return err
			}
			*s.vault, r.Share = r, wanted
			return r.WriteBackup(ctx, out)
		})
	}
	if !s.isSplit {
		return path, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer func() { _ = file.Close() }() // It was only read.
	h, content, err := backup.Peek(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil || h.Lanes > 0 || !h.Share.IsWhole() {
		return path, err
	}
	return s.make(rebuild.Request{}, func(r rebuild.Request, out io.Writer) error { return r.Spread(ctx, out, content) })
}

func (s *restoreSource) make(r rebuild.Request, write func(rebuild.Request, io.Writer) error) (path string, err error) {
	file, err := writeInScratch(s.cmd, r, s.dir, write)
	if err != nil {
		return "", err
	}
	s.close()
	s.made = &file
	return file.Path(), nil
}

func (s *restoreSource) close() {
	if s.made != nil {
		_ = s.made.Close() // That removes it.
	}
	s.made = nil
}
