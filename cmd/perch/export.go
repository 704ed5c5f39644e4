package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/data/export"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/vault/rebuild"
	"github.com/perchdb/perch/internal/vault/scratch"
)

type exportFlags struct {
	prefix, node string
	config       *string
	from         string
	scratch      string
	backups      extraction
}

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export NAME.jsonl",
		Short: "Write the keys with a prefix, as of one position in the log, to a file that perch import takes",
		Long: `Write keys with their types and TTLs to a new file in JSON Lines, or with - to
standard output. They are all as of one position in the log, which the first
line gives. The file appears only once it is whole.

From a running cluster, it has every write acknowledged before the export began,
and its user needs only the right to read the prefix. With --from, it comes from
a backup file, or from scheduled backups at any --time or --position.`,
		Example: `  perch export --config cluster.toml --prefix ent: entitlements.jsonl
  perch export --from /mnt/backups --key backup.key --time 2027-01-08T14:30:00Z --prefix ent: before.jsonl`,
		Args:             cobra.ExactArgs(1),
		PersistentPreRun: cleanUpOnSignals,
	}
	f := exportFlags{config: configFlag(cmd)}
	cmd.Flags().StringVar(&f.prefix, "prefix", "", "only the keys that begin with this `text`, which is not a pattern (default: all keys)")
	cmd.Flags().StringVar(&f.node, "node", "", "the `name` of the node to ask (default: the nearest that is ready and does not lead)")
	cmd.Flags().StringVar(&f.from, "from", "", "a backup file, or the `location` of scheduled backups, in place of the running cluster")
	cmd.Flags().StringVar(&f.scratch, "scratch", "", "with --from, a `folder` with room for twice the data (default: that of the new file)")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("node", completeNode))
	cmd.MarkFlagsMutuallyExclusive("from", "node")
	f.backups.declare(cmd)

	needConfig := cmd.PreRunE
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		if f.from != "" {
			return nil
		}
		if namesVault(cmd, "") {
			return errors.New("a running cluster has only its present state: name the backups with --from")
		}
		return needConfig(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, err := f.run(cmd, args[0])
		if err != nil {
			return fmt.Errorf("no export was made: %w", err)
		}
		if s.Keys == 0 && strings.HasSuffix(f.prefix, "*") {
			cmd.PrintErrf("No key begins with %q. A prefix is not a pattern: leave out the *.\n", f.prefix)
		}
		if args[0] == "-" {
			cmd.SetOut(cmd.ErrOrStderr())
		}
		return announce(cmd, nil, "exported %d keys as of position %d", s.Keys, s.Position)
	}
	return cmd
}

func (f *exportFlags) run(cmd *cobra.Command, path string) (s export.Summary, err error) {
	if path == "-" {
		return f.write(cmd, cmd.OutOrStdout(), nil)
	}
	if ending := strings.ToLower(filepath.Ext(path)); slices.Contains([]string{".csv", ".tsv", ".gz", ".zst", ".zip", ".rdb", ".aof"}, ending) {
		return s, fmt.Errorf("an export is plain JSON Lines, and not %s: end the name with .jsonl, or give - and use a pipe", ending)
	}
	if err := admin.CheckIsNew(path); err != nil {
		return s, err
	}
	file, err := scratch.NewFile(filepath.Dir(path))
	if err != nil {
		return s, fmt.Errorf("cannot make a file in %s: %w", filepath.Dir(path), errors.Unwrap(err))
	}
	defer func() { _ = file.Close() }() // It has been synced, or is of no use.
	if f.scratch == "" {
		f.scratch = filepath.Dir(path)
	}
	s, err = f.write(cmd, file, func() error {
		_, err := file.Seek(0, io.SeekStart)
		return errors.Join(err, file.Truncate(0))
	})
	if err != nil {
		return s, err
	}
	return s, publish(file, path)
}

func (f *exportFlags) write(cmd *cobra.Command, out io.Writer, rewind func() error) (s export.Summary, err error) {
	if f.from != "" {
		return f.writeFromBackups(cmd, out)
	}
	cluster, err := loadCluster(cmd, *f.config)
	if err != nil {
		return s, err
	}
	login, err := logIn(cmd, cluster)
	if err != nil {
		return s, err
	}
	order := admin.ExportOrder{Prefix: f.prefix, Nodes: cluster.Nodes, Out: out, Rewind: rewind}
	if f.node != "" {
		n, err := cluster.Node(f.node)
		if err != nil {
			return s, err
		}
		order.Nodes = []config.Node{n}
	}
	return admin.NewClient(cluster, login, cmd.ErrOrStderr()).Export(cmd.Context(), order)
}

func (f *exportFlags) writeFromBackups(cmd *cobra.Command, out io.Writer) (s export.Summary, err error) {
	var r rebuild.Request
	var file io.Reader
	if namesVault(cmd, f.from) {
		r, err = f.backups.request(cmd, f.from)
	} else {
		file, err = os.Open(f.from) // It is only read, until the process ends.
	}
	if err != nil {
		return s, err
	}
	err = inScratch(cmd, r, cmp.Or(f.scratch, "."), func(r rebuild.Request) error {
		if file != nil {
			s, err = r.ExportFile(cmd.Context(), file, f.prefix, out)
		} else {
			s, err = r.Export(cmd.Context(), f.prefix, out)
		}
		return err
	})
	return s, err
}
