package main

import (
	"bufio"
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
)

const recoveryRisk = `A cluster that has lost its majority restarts by itself once every voter is back,
and one more than a majority has its data, so that old copies of disks are outvoted.
Recovery goes on with a bare majority. If any of their data folders is an old copy
(a restored backup, a rolled-back disk, or a disk that lost synced writes),
ACKNOWLEDGED WRITES MAY BE LOST FOR GOOD. If you can start another voter with its
data, do that instead. Each node lists the writes that a recovery pushes out of its
log in the file data/DISPLACED.`

func newRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Let a bare majority go on from its disks after a wider failure",
		Long: recoveryRisk + `

The command is safe to interrupt, to repeat, and to run twice at once. Once it has
sealed the voters, run it again until it succeeds, even if the absent ones return.

If a fork has stopped both of its sides, --keep chooses the one that goes on. The
writes that only the other side took stay in its folders. Give it a voter if a reader
has stopped the voters, by showing writes that their restart from old disks had lost.`,
		Args: cobra.NoArgs,
	}
	// --yes lets a script recover with nobody to answer; there is no gain to measure. It is off because a recovery on
	// an old disk can lose acknowledged writes. Pass it only once you have accepted recoveryRisk. No journal entry
	// covers the flag; journal/forced-recovery.md covers the risk.
	yes := cmd.Flags().Bool("yes", false, "accept the risk without being asked")
	keep := cmd.Flags().String("keep", "", "after a fork that has stopped both sides, go on with the side of this `node`")
	confirm := func(present, absent []string) error {
		cmd.PrintErrf("%s\n\nGoing on with: %s\nWithout:       %s\n\n", recoveryRisk, strings.Join(present, ", "), cmp.Or(strings.Join(absent, ", "), "-"))
		if *yes || askYes(cmd) {
			return nil
		}
		return errors.New("nothing was changed; answer yes, or pass --yes, to recover")
	}
	return withAdmin(cmd, func(c *admin.Client, _ []string) error {
		c.Unattended = *yes
		if *keep != "" {
			err := c.Keep(cmd.Context(), *keep, confirm)
			return announce(cmd, err, "That side goes on, %s", c.Outcome())
		}
		err := c.Recover(cmd.Context(), confirm)
		return announce(cmd, err, "The cluster has recovered, %s", c.Outcome())
	})
}

// askYes takes Ctrl-C, or the end of the input, for no.
func askYes(cmd *cobra.Command) bool {
	cmd.PrintErr("Type yes to go on: ")
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
		answer <- strings.TrimSpace(line)
	}()
	select {
	case line := <-answer:
		return strings.EqualFold(line, "yes")
	case <-cmd.Context().Done():
		return false
	}
}
