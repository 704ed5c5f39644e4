package main

import (
	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
)

func newUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Switch on the features of a new release, once every node runs it",
		Long: `Switch on the features of a new release. First restart the nodes with it, one at a
time. They then work as the old release did, and any of them can go back to it.
Leave them so for as long as you want that choice.

Once this command has raised the feature level, there is no way back: a release
that lacks the level refuses the cluster, its data folders and its later backups.`,
		Args: cobra.NoArgs,
	}
	return withAdmin(cmd, func(c *admin.Client, _ []string) error {
		level, err := c.Upgrade(cmd.Context())
		return announce(cmd, err, "The cluster is at feature level %d, the newest that its nodes have.", level)
	})
}
