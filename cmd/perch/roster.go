package main

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/policy/planner"
)

func newRosterCommand() *cobra.Command {
	show := &cobra.Command{Use: "show", Short: "Show each range's responders, traffic and write latency, and the reason", Args: cobra.NoArgs}
	withAdmin(show, func(c *admin.Client, _ []string) error {
		survey := c.Survey(show.Context())
		if err := survey.Formed(); err != nil {
			return err
		}
		return survey.PrintRoster(show.OutOrStdout())
	})

	// A pin chooses between quick writes and local reads by hand. On kestrel, pinning all keys to the leader's region
	// and not to every node took write p99 from 278–281 to 195–198 ms, and read p99 from 1.9–3.0 to 160–162 ms (worst
	// region; five of six runs void; journal/planner.md). Nothing is pinned by default, because the planner follows
	// the traffic and a pin does not. Pin a prefix where the planner falls short: see "Limits" in journal/details/roster.md.
	pin := &cobra.Command{
		Use:   "pin PREFIX RESPONDER...",
		Short: "Choose the nodes or regions that respond for a prefix",
		Long: `Choose the nodes or regions that answer reads of the keys with a prefix. Other nodes
forward their reads. Writes to those keys wait for these responders, and for the
writes that come before them in the log. Longer prefixes keep their pins and budgets.`,
		Example: "  perch roster pin match:euw: euw use-1 --config cluster.toml",
		Args:    cobra.MinimumNArgs(2),
	}
	withAdmin(pin, func(c *admin.Client, args []string) error {
		prefix, responders := args[0], args[1:]
		return announce(pin, c.Pin(pin.Context(), prefix, responders), "Keys that begin with %q are pinned to %s.", prefix, strings.Join(responders, ", "))
	})

	unpin := &cobra.Command{Use: "unpin PREFIX", Short: "End a prefix's pin or strict budget", Args: cobra.ExactArgs(1)}
	all := unpin.Flags().Bool("all", false, "leave all its keys to the planner, whatever pins and strict budgets other prefixes have")
	withAdmin(unpin, func(c *admin.Client, args []string) error {
		done := "The prefix %q has no pin or strict budget of its own. Those of shorter and longer prefixes hold, and the rest is left to the planner."
		if *all {
			done = "Keys that begin with %q are left to the planner."
		}
		return announce(unpin, c.Unpin(unpin.Context(), args[0], *all), done, args[0])
	})
	return group("roster", "Show or change which nodes answer reads of which keys", show, pin, newStrictCommand(), unpin)
}

// newStrictCommand puts a prefix's writes before its local reads. The gain was not measured. No prefix is strict
// by default, because a region that is dropped must forward its reads. Use it where write latency matters more.
// Slower writes to other keys can still break the budget: see journal/bugs/log-order-release.md and journal/details/roster.md.
func newStrictCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "strict PREFIX [BUDGET]",
		Short: "Let only regions within a write budget respond for a prefix, even if its reads must travel",
		Long: `Give the writes to a prefix a budget, by default the cluster file's write_budget.
A region that would hold them up for longer stops responding for those keys,
however much it reads them. This replaces any pin of the prefix itself.
Longer prefixes keep their pins and budgets.

Writes take effect in log order, so these still wait behind earlier writes to
other keys. The budget holds only while those are within it too. To bound all
writes, give the empty prefix. "perch roster show" names the range that is to blame.`,
		Example: "  perch roster strict orders: 200ms --config cluster.toml",
		Args:    cobra.RangeArgs(1, 2),
	}
	return withAdmin(cmd, func(c *admin.Client, args []string) (err error) {
		budget := cmp.Or(c.Cluster().WriteBudget, planner.DefaultBudget)
		if len(args) > 1 {
			if budget, err = time.ParseDuration(args[1]); err != nil || budget <= 0 {
				return fmt.Errorf("the budget is %q: give a positive duration such as 200ms", args[1])
			}
		}
		err = c.Strict(cmd.Context(), args[0], budget)
		done := "Keys that begin with %q have a strict write budget of %v."
		if args[0] != "" {
			done += "\nSlower writes to other keys can still hold theirs up: see perch roster show."
		}
		return announce(cmd, err, done, args[0], budget)
	})
}
