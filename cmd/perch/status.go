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
command fails only if no node answers.`,
		Args: cobra.NoArgs,
	}
	// Output only: off for people, on for scripts. Nothing was measured, and no journal entry covers it.
	asJSON := cmd.Flags().Bool("json", false, "print JSON, with more detail")
	return withAdmin(cmd, func(c *admin.Client, _ []string) error {
		survey := c.Survey(cmd.Context())
		if !*asJSON {
			return errors.Join(survey.Print(cmd.OutOrStdout()), survey.Unreachable())
		}
		return errors.Join(printJSON(cmd, survey), survey.Unreachable())
	})
}
