// Package hangup catches the SIGHUP that asks a node or an edge to reload.
//
// The program's packages take about 20 ms to initialise, and a SIGHUP would end it meanwhile. Go initialises
// a package as soon as its imports are ready. So this one must import nothing that os/signal does not.
package hangup

import (
	"os"
	"os/signal"
	"syscall"
)

var early = catchInServer(os.Args[1:])

// catchInServer leaves other commands alone, since a terminal that closes should end those.
func catchInServer(args []string) <-chan os.Signal {
	for _, arg := range args {
		if arg == "serve" || arg == "edge" {
			return catch()
		}
		if arg == "" || arg[0] != '-' {
			break
		}
	}
	return nil
}

func catch() <-chan os.Signal {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	return signals
}

// Signals returns each SIGHUP from now on, and one that came while a node or an edge was starting.
func Signals() <-chan os.Signal {
	if early != nil {
		return early
	}
	return catch()
}
