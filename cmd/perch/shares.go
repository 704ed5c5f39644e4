package main

import (
	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
)

func newSharesCommand() *cobra.Command {
	enable := &cobra.Command{
		Use:   "enable",
		Short: "Let nodes store only a share of the keys",
		Long: `Let nodes store only a share of the keys, such as share = "1/3" in their [[node]]
tables. The cluster keeps serving meanwhile.

From then on a write's entry in the log carries the old values that it reads, so the
log is larger, and one write may read only a few MiB. It cannot be switched off.`,
		Args: cobra.NoArgs,
	}
	withAdmin(enable, func(c *admin.Client, _ []string) error {
		return announce(enable, c.EnableShares(enable.Context()), "Shares are on. A node takes the share in its cluster file when it starts with an empty folder.")
	})
	show := &cobra.Command{Use: "show", Short: "Show which nodes store each share, and what is short of copies", Args: cobra.NoArgs}
	withAdmin(show, func(c *admin.Client, _ []string) error {
		survey := c.Survey(show.Context())
		if err := survey.Formed(); err != nil {
			return err
		}
		return survey.PrintShares(show.OutOrStdout())
	})
	return group("shares", "Spread the data over each region's nodes", enable, show)
}
