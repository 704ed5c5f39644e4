package main

import (
	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/reload"
)

func controlFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "control", "", "the `path` of a Unix socket by which perch reload reaches the process")
}

func newReloadCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "reload",
		Short: "Have a node or an edge on this machine read its users and certificates again",
		Long: `Do what SIGHUP does, and wait for the result. If a file is bad, the process goes
on as it was, and this command fails.`,
		Example: "  perch reload --control /run/perch/use-1/control",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return announce(cmd, reload.Ask(cmd.Context(), path), "Reloaded.")
		},
	}
	controlFlag(cmd, &path)
	require(cmd, "control")
	return cmd
}

func newCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Check a cluster file, and a node's certificates, before a restart depends on them",
		Args:  cobra.NoArgs,
	}
	name := cmd.Flags().String("node", "", "also check that the file has a node of this `name`, and that node's certificates")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("node", completeNode))
	return withCluster(cmd, func(cluster *config.Cluster, _ []string) error {
		if !cmd.Flags().Changed("node") {
			return announce(cmd, nil, "The cluster file is good.")
		}
		_, err := cluster.Node(*name)
		if err == nil {
			_, err = certs.Load(cluster, *name)
		}
		return announce(cmd, err, "The files of %s are good.", *name)
	})
}
