package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
)

func newMemberCommand() *cobra.Command {
	add := memberCommand("add", "Add a node that the cluster file describes", (*admin.Client).Add, "%s has been added.")
	add.Long = `Add a node that the cluster file describes. It joins as a reader. If the file calls
it a voter, the command waits until it is running and has caught up, and promotes
it. The running nodes learn its address from the log, and need no restart.

The name must be new: one that was removed never returns.`
	return group("member", "Add, promote and remove nodes", add,
		memberCommand("promote", "Make a reader a voter, once it has caught up", (*admin.Client).Promote,
			"%s is a voter. See that every node's cluster file calls it one."),
		memberCommand("remove", "Take a node out of the cluster; it then stops", (*admin.Client).Remove,
			"%s has been removed. Take it out of every node's cluster file, which needs no restart. Its name cannot be added again."))
}

// memberCommand is nodeCommand for a change of members, which may put too many voters in one region.
func memberCommand(verb, short string, change func(*admin.Client, context.Context, string) error, done string) *cobra.Command {
	var allow bool
	var cmd *cobra.Command
	cmd = nodeCommand(verb, short, func(c *admin.Client, ctx context.Context, name string) error {
		c.AllowRegionMajority = allow
		if err := change(c, ctx, name); err != nil {
			return err
		}
		if verb == "remove" {
			warnOfUnaware(cmd, c.UnawareOfRemoval(ctx, name), name)
		}
		survey := c.Survey(ctx)
		for _, warning := range append(survey.ShareWarnings, survey.Warning) {
			if warning != "" {
				cmd.PrintErrf("Warning: %s.\n", warning)
			}
		}
		return nil
	}, done)
	// For when to use it, see admin.Client.AllowRegionMajority.
	cmd.Flags().BoolVar(&allow, "allow-region-majority", false, "go on although one region would hold most of the voters, and could take acknowledged writes with it")
	return cmd
}

func warnOfUnaware(cmd *cobra.Command, unaware []string, removed string) {
	if len(unaware) > 0 {
		cmd.PrintErrf("Warning: not known to have seen the removal: %s. Until they have caught up, they take the key of %s for a member's. "+
			"If it may be stolen, keep them off the network, or replace the authority.\n", strings.Join(unaware, ", "), removed)
	}
}

// nodeCommand returns a command that does something to one node, and says so.
func nodeCommand(verb, short string, do func(*admin.Client, context.Context, string) error, done string) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " NODE", Short: short, Args: cobra.ExactArgs(1), ValidArgsFunction: completeNode}
	return withAdmin(cmd, func(c *admin.Client, args []string) error {
		return announce(cmd, do(c, cmd.Context(), args[0]), done, args[0])
	})
}
