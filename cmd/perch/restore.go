package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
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
Those need --key, and can be restored to any --position or --time that they cover.`,
		Example: "  perch restore --config new-cluster.toml monday.perch\n" +
			"  perch restore --config new-cluster.toml s3://backups/perch --key backup.key --time 2027-01-08T14:30:00Z",
		Args: cobra.ExactArgs(1),
	}
	var from extraction
	from.declare(cmd)
	scratch := cmd.Flags().String("scratch", ".", "a `folder` with room for twice the data, in which scheduled backups are decrypted")
	return withAdmin(cmd, func(c *admin.Client, args []string) error {
		path := args[0]
		if namesVault(cmd, path) {
			dir, err := os.MkdirTemp(*scratch, "perch-restore-")
			if err != nil {
				return fmt.Errorf("%w: name another folder with --scratch", err)
			}
			defer func() { _ = os.RemoveAll(dir) }() // The restore's outcome matters more.
			path = filepath.Join(dir, "backup")
			if err := from.extract(cmd, args[0], path); err != nil {
				return err
			}
		}
		r, err := c.Restore(cmd.Context(), path)
		return describeBackup(cmd, r, err, "The cluster is restored, and takes writes.")
	})
}
