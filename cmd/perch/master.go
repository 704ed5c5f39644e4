package main

import (
	"context"
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/api/sentinel"
)

func newMasterCommand() *cobra.Command {
	show := mastersCommand("show", "Show where Sentinel's clients send each region's writes", (*admin.Client).Masters)
	home := mastersCommand("home", "Hand each region back to a node of its own", (*admin.Client).SendMastersHome)
	home.Long = `Hand each region back to a node of its own, after another has stood in for it.

A stand-in does that by itself, unless a connection that has no region=NAME in its
name has written there. Run this when such a region's node is back. It delays the
writes of those connections by up to 3.5 s. One that many callers share gets
TRYAGAIN for a few seconds instead. Every node with a sentinel port must be serving.`
	return group("master", "See and move the nodes that Sentinel's clients write to", show, home)
}

func mastersCommand(verb, short string, do func(*admin.Client, context.Context) ([]sentinel.Standing, error)) *cobra.Command {
	cmd := &cobra.Command{Use: verb, Short: short, Args: cobra.NoArgs}
	return withAdmin(cmd, func(c *admin.Client, _ []string) error {
		standings, err := do(c, cmd.Context())
		if err != nil {
			return err
		}
		if len(standings) == 0 {
			return announce(cmd, nil, "No client has asked a sentinel yet, so no region has a master.")
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		_, _ = fmt.Fprintln(table, "REGION\tMASTER\tADDRESS\tSTATE") // Flush reports any error.
		for _, s := range standings {
			state := string(s.State)
			if s.Obstacle != "" {
				state += "; " + s.Obstacle
			}
			_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", s.Region, s.Node, s.Address, state)
		}
		return table.Flush()
	})
}
