package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
)

func newClocksCommand() *cobra.Command {
	confirm := &cobra.Command{
		Use:   "confirm",
		Short: "Say that the clocks are right after a step",
		Long: `Say that the clocks are right after a step. When most voters' clocks step, the
cluster gives no key a lifetime, and ends none by the new time, until that has lasted
for as long as the step was large, or for 10 minutes. This ends the wait.

Every key that is due by the new time is then deleted for good. So see first that
perch status shows the step that you expect.`,
		Args: cobra.NoArgs,
	}
	withAdmin(confirm, func(c *admin.Client, _ []string) error {
		step, err := c.ConfirmClocks(confirm.Context())
		if step == nil {
			return announce(confirm, err, "No step of the clocks is waiting to be confirmed.")
		}
		return announce(confirm, err, fmt.Sprintf("The cluster no longer waits after the step of %s.", step))
	})
	return group("clocks", "Deal with a step of the voters' clocks", confirm)
}
