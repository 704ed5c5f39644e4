package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/data/backup"
)

func newBackupCommand() *cobra.Command {
	var opts admin.BackupOptions
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy a running cluster's data, as of one position in its log, to a file",
		Long: `Copy a running cluster's data to a new file, while it goes on serving. The backup
is as of one released position, and has every write acknowledged before it began.`,
		Example: "  perch backup --config cluster.toml monday.perch\n  perch backup check monday.perch",
		Args:    cobra.ExactArgs(1),

		PersistentPreRun: cleanUpOnSignals,
	}
	cmd.Flags().StringVar(&opts.Node, "node", "", "the `name` of the node to copy (default: a voter that does not lead)")
	// For when to use it, see admin.BackupOptions.Salvage.
	cmd.Flags().BoolVar(&opts.Salvage, "salvage", false, "copy the voter or reader that has the most, although it reaches no majority; the latest writes may be missing")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("node", completeNode))
	cmd.AddCommand(newBackupKeyCommand(), newBackupListCommand(), newBackupExtractCommand())
	cmd.AddCommand(newBackupFolderCommand(), &cobra.Command{
		Use:   "check FILE",
		Short: "Read all of a backup, and say whether it is whole",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			r, err := admin.CheckBackup(cmd.Context(), args[0], cmd.ErrOrStderr())
			return describeBackup(cmd, r, err, "The backup is whole.")
		},
	})
	return withAdmin(cmd, func(c *admin.Client, args []string) error {
		r, err := c.Backup(cmd.Context(), args[0], opts)
		if err == nil && opts.Salvage {
			cmd.PrintErrln("Warning: with --salvage, the backup may lack acknowledged writes.")
		}
		return describeBackup(cmd, r, err, "The backup is in "+args[0]+".")
	})
}

func describeBackup(cmd *cobra.Command, r *backup.Reader, err error, outcome string) error {
	if err != nil {
		return err
	}
	h := r.Header
	return announce(cmd, nil, "%s\n  taken     %s, from %s of cluster %s\n  position  %d\n  log hash  %s\n  sha256    %s",
		outcome, h.Taken.Format(time.RFC3339), h.Node, h.Cluster, h.Position, h.Hash, r.Checksum())
}
