package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/sys/logs"
)

// withLog gives a server's command the flags of its log, and sets *log before the command runs.
// From then on all that the process has for standard error goes through that log, its last words too.
func withLog(cmd *cobra.Command, log **logs.Log) {
	// Output only: debug to trace a fault, json for a log collector. No journal entry covers these two.
	var level slog.Level
	cmd.Flags().TextVar(&level, "log-level", level, "the least `level` to log: debug, info, warn or error")
	format := cmd.Flags().String("log-format", "text", "the `format` of the log: text or json")
	cmd.PersistentPreRunE = func(*cobra.Command, []string) (err error) {
		if *log, err = logs.Open(cmd.ErrOrStderr(), *format, level); err == nil {
			cmd.Root().SetErr(*log)
		}
		return err
	}
}

// flushLog comes before an exit. It does nothing for a command that has no log.
func flushLog(root *cobra.Command) {
	if log, ok := root.ErrOrStderr().(*logs.Log); ok {
		log.Flush()
	}
}
