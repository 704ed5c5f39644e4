package main

import (
	"github.com/spf13/cobra"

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
