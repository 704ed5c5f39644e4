package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, leader, leases, lag and roster",
		Long: `Ask every node in the cluster file how it is, and why it waits if it does. The
command fails only if no node answers.

With --can-stop, it exits 0 only if a majority of the voters would go on without
that node or region. A voter counts once it has caught up after its own restart
and has synced a new, empty write. A link counts once large packets have passed.
The answer reserves nothing, so stop one target at a time.`,
		Example: "  until perch status --config cluster.toml --can-stop use-1; do sleep 1; done",
		Args:    cobra.NoArgs,
	}
	// Output only: off for people, on for scripts. Nothing was measured, and no journal entry covers it.
	asJSON := cmd.Flags().Bool("json", false, "print JSON, with more detail")
	target := cmd.Flags().String("can-stop", "", "say only whether this `node` or region may stop now, and fail if not")
	cmd.MarkFlagsMutuallyExclusive("json", "can-stop")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("can-stop", completeNode))
	return withAdmin(cmd, func(c *admin.Client, _ []string) error {
		if *target != "" {
			return announce(cmd, c.CanStop(cmd.Context(), *target), "%s can stop.", *target)
		}
		survey := c.Survey(cmd.Context())
		if !*asJSON {
			return errors.Join(survey.Print(cmd.OutOrStdout()), survey.Unreachable())
		}
		return errors.Join(printJSON(cmd, survey), survey.Unreachable())
	})
}
