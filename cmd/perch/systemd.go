package main

import (
	"cmp"
	"log/slog"
	"os"
	"strings"

	"github.com/coreos/go-systemd/v22/daemon"
)

// tellSystemd does nothing unless the process runs in a unit of Type=notify.
func tellSystemd(log *slog.Logger, lines ...string) {
	if _, err := daemon.SdNotify(false, strings.Join(lines, "\n")); err != nil {
		log.Warn("cannot tell systemd how the process is", "error", err)
	}
}

// reporterToSystemd returns a node.Options.Report, or nil if nobody would hear it.
func reporterToSystemd(log *slog.Logger) func(hasStarted bool, state string) {
	if os.Getenv("NOTIFY_SOCKET") == "" {
		return nil
	}
	return func(hasStarted bool, state string) {
		lines := []string{"STATUS=" + strings.ReplaceAll(cmp.Or(state, "ready"), "\n", " ")}
		if hasStarted {
			lines = append(lines, daemon.SdNotifyReady)
		}
		tellSystemd(log, lines...)
	}
}
