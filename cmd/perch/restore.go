package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/sys/config"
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
		Args:             cobra.ExactArgs(1),
		PersistentPreRun: cleanUpOnSignals,
	}
	var from extraction
	from.declare(cmd)
	scratch := cmd.Flags().String("scratch", ".", "a `folder` with room for twice the data, in which to work on scheduled backups")
	return withCluster(cmd, func(cluster *config.Cluster, args []string) error {
		login, err := logIn(cmd, cluster)
		if err != nil {
			return err
		}
		if login.TLS != nil {
			from.roots = login.TLS.RootCAs
		}
		path := args[0]
		if namesVault(cmd, path) {
			file, err := from.extract(cmd, path, *scratch)
			if errors.Is(err, errNoScratch) {
				return fmt.Errorf("%w: name another folder with --scratch", err)
			}
			if err != nil {
				return err
			}
			defer func() { _ = file.Close() }() // That removes it.
			path = file.Path()
		}
		c := admin.NewClient(cluster, login, cmd.ErrOrStderr())
		r, err := c.Restore(cmd.Context(), path)
		if err == nil {
			err = c.AddShares(cmd.Context())
		}
		return describeBackup(cmd, r, err, "The cluster is restored, and takes writes.")
	})
}
