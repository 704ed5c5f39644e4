package main

import (
	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
)

func newDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain TARGET",
		Short: "Take a node or a region out of service, while it goes on voting",
		Long: `Take a node, or a region's present nodes, out of service. They hold no lease and
do not lead, so writes do not wait for them. They still vote and keep their data
current. Edges, Go clients and Sentinel's clients move to other nodes, /readyz
answers 503, and the reads of any client that stays are forwarded.

The drain outlasts restarts, and changes no pin. Only a minority of the voters can
be drained. Before you stop a node, still ask perch status --can-stop.`,
		Example: "  perch drain apn --config cluster.toml",
		Args:    cobra.ExactArgs(1),
	}
	return withAdmin(cmd, func(c *admin.Client, args []string) error {
		return announce(cmd, c.Drain(cmd.Context(), args[0]), "%s is drained, until perch undrain.", args[0])
	})
}

func newUndrainCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "undrain TARGET", Short: "Put a node or a region back into service", Args: cobra.ExactArgs(1)}
	return withAdmin(cmd, func(c *admin.Client, args []string) error {
		return announce(cmd, c.Undrain(cmd.Context(), args[0]), "%s is no longer drained.", args[0])
	})
}
