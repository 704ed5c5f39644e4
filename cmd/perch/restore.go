package main

import (
	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
)

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Form a new cluster from a backup",
		Long: `Form a new cluster out of all the nodes in the cluster file, which must be running
and empty, with the data of a backup. Run it in place of perch init. The cluster
may have any name, size and regions, and its log goes on from the backup's position.
If it is interrupted, run it again with the same nodes and the same backup.`,
		Example: "  perch restore --config new-cluster.toml monday.perch",
		Args:    cobra.ExactArgs(1),
	}
	return withAdmin(cmd, func(c *admin.Client, args []string) error {
		r, err := c.Restore(cmd.Context(), args[0])
		return describeBackup(cmd, r, err, "The cluster is restored, and takes writes.")
	})
}
