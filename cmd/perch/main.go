// Perch is a geo-replicated log and key-value store that answers linearizable
// reads in the client's own region. This package holds only flags and wiring:
// one file for each command, and in cluster.go the flags by which they reach a cluster.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for an orderly stop; a second one ends the process.
	context.AfterFunc(ctx, stop)
	if err := execute(ctx, newRootCommand(), os.Args[1:]); err != nil {
		os.Exit(1)
	}
}

// execute runs a command and reports its failure.
func execute(ctx context.Context, root *cobra.Command, args []string) error {
	defer flushLog(root) // on a panic too
	err := refuseEmptyFlags(root, args)
	if err == nil {
		root.SetArgs(args)
		err = root.ExecuteContext(ctx)
	}
	if err != nil {
		root.PrintErrln(complaint(ctx, err))
	}
	return err
}

// complaint is the last line of a command that has failed. ctx has ended if a signal came.
func complaint(ctx context.Context, err error) string {
	text := strings.TrimPrefix(err.Error(), "perch: ") // The client's errors begin so too.
	if ctx.Err() != nil {
		text = strings.ReplaceAll(text, context.Canceled.Error(), "interrupted")
	}
	return "perch: " + text
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "perch",
		Short: "A geo-replicated log and key-value store with linearizable reads in every region",
		// An error is one line that says what to do, not a page of usage.
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %s --help", err, cmd.CommandPath())
	})
	// --insecure saves setting up certificates and users, and the 6 or 7 µs of CPU that TLS costs a node for each
	// packet (GETs on loopback; journal/security.md). It is off because anyone on the network could then read and
	// change the data. Pass it only on a network that you trust.
	root.PersistentFlags().Bool("insecure", false, "allow addresses other than loopback without TLS and a password")
	declareLogin(root)
	root.AddCommand(
		newDevCommand(),
		newServeCommand(),
		newEdgeCommand(),
		newCheckCommand(),
		newReloadCommand(),
		newInitCommand(),
		newStatusCommand(),
		newDrainCommand(),
		newUndrainCommand(),
		newMemberCommand(),
		newRosterCommand(),
		newSharesCommand(),
		newLeaderCommand(),
		newClocksCommand(),
		newMasterCommand(),
		newCertsCommand(),
		newUserCommand(),
		newRecoverCommand(),
		newUpgradeCommand(),
		newImportCommand(),
		newExportCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newVersionCommand(),
		newBenchCommand(),
		newVerifyCommand(),
	)
	return root
}

func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}

// group returns a command that only holds others.
func group(use, short string, commands ...*cobra.Command) *cobra.Command {
	// Without RunE, a misspelt subcommand would print the help and exit 0.
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(commands...)
	return cmd
}

// announce prints a line if err is nil, and otherwise returns err.
func announce(cmd *cobra.Command, err error, format string, args ...any) error {
	if err == nil {
		_, err = fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
	}
	return err
}

func printJSON(cmd *cobra.Command, value any) error {
	encoder := json.NewEncoder(cmd.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
