package main

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// cleanUpOnSignals is for a command that has files to remove before it ends. A terminal that closes
// stops it as SIGTERM does, and it goes on if the reader of its output has gone.
func cleanUpOnSignals(cmd *cobra.Command, _ []string) {
	signal.Ignore(syscall.SIGPIPE)
	if signal.Ignored(syscall.SIGHUP) { // as under nohup
		return
	}
	ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP)
	cobra.OnFinalize(stop)
	cmd.SetContext(ctx)
}

// beforeHastyExit calls cleanUp and exits on a signal that allows no orderly stop: SIGQUIT, or a second SIGINT or SIGTERM.
func beforeHastyExit(cleanUp func()) (stop func()) {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM, syscall.SIGQUIT)
	go func() {
		isFirst := true
		for s := range signals {
			if s == syscall.SIGQUIT || !isFirst {
				cleanUp()
				os.Exit(1)
			}
			isFirst = false
		}
	}()
	return func() {
		signal.Stop(signals)
		close(signals)
	}
}

// removeBusy removes a folder in which a store may still be making files.
func removeBusy(dir string) (err error) {
	const tries = 5
	for range tries {
		if err = os.RemoveAll(dir); err == nil {
			break
		}
	}
	return err
}
