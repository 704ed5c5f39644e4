package main

import (
	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/node"
	"github.com/perchdb/perch/internal/sys/config"
)

func newCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Check a cluster file, and a node's certificates, before a restart depends on them",
		Long: `Check a cluster file. With --node, do all that perch serve does before it opens its
ports and data, and fail as that would. So run it on the node's machine, as its
user and with its environment.`,
		Args: cobra.NoArgs,
	}
	name := cmd.Flags().String("node", "", "also check all that the node of this `name` needs to start, but for its ports and data")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("node", completeNode))
	return withCluster(cmd, func(cluster *config.Cluster, _ []string) error {
		if *name == "" {
			return announce(cmd, node.CheckFile(cluster), "The cluster file is good.")
		}
		return announce(cmd, node.Check(node.Options{Cluster: cluster, Name: *name}), "The files of %s are good.", *name)
	})
}
