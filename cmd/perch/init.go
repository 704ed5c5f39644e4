package main

import (
	"slices"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/protocol/version"
)

func newInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Form a new cluster out of running, empty nodes",
		Long: `Form a new cluster out of all the nodes in the cluster file, which must be running
and empty. It returns when the cluster takes writes, and refuses one that exists.
If it is interrupted, run it again with the same nodes in the file.`,
		Args: cobra.NoArgs,
	}
	return withAdmin(cmd, func(c *admin.Client, _ []string) error {
		before := c.Survey(cmd.Context())
		// A new cluster has no release to go back to. One that an earlier run has formed and raised may.
		isNew := before.Level == 0 || !slices.ContainsFunc(before.Nodes, func(n admin.NodeStatus) bool { return n.Started })
		err := c.Init(cmd.Context())
		if err == nil && version.Build.Newest > 0 && isNew {
			if _, err := c.Upgrade(cmd.Context()); err != nil {
				cmd.PrintErrln("Newer features stay off until you run perch upgrade:", err)
			}
		}
		if err == nil {
			err = c.AddShares(cmd.Context())
		}
		return announce(cmd, err, "The cluster is formed, and takes writes.")
	})
}
