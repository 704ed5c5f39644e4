package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"syscall"

	"github.com/cloudflare/tableflip"
	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/tcp"
)

// openPort returns the port, which an earlier edge may have passed on. On SIGUSR2 the edge runs its command
// line again, with the program that is installed by then. It retires once that successor has the port.
func (e *edgeFlags) openPort(cmd *cobra.Command, server *edge.Edge) (poll.Listener, error) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR2)
	upgrader, err := tableflip.New(tableflip.Options{})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(cmd.Context(), upgrader.Stop) // It has a second descriptor of the port.
	if upgrader.HasParent() && !server.HasReachedANode() {
		return nil, errors.New("the new edge reaches no node, so the old one keeps the port")
	}
	port, err := upgrader.ListenWithCallback("tcp", e.listen, func(_, address string) (net.Listener, error) {
		return tcp.ListenForClients(address)
	})
	if err != nil {
		return nil, fmt.Errorf("%w; give another address with --listen", err)
	}
	listener, err := poll.Listen(port.(*net.TCPListener))
	if err := announce(cmd, err, "listening on %s", port.Addr()); err != nil {
		return nil, err
	}
	if _, err := daemon.SdNotify(false, fmt.Sprint("MAINPID=", os.Getpid())); err != nil {
		e.Log.Warn("cannot tell systemd which process is the edge", "error", err)
	}
	// This comes last, since the old edge may exit at once. If systemd still took that for the main process, it would end this one.
	if err := upgrader.Ready(); err != nil {
		return nil, err
	}
	go func() {
		for range signals {
			if err := startSuccessor(upgrader); err != nil {
				e.Log.Error("no new edge has taken over", "error", err)
				continue
			}
			e.Log.Info("a new edge has taken over the port: finishing the open connections")
			server.Retire()
		}
	}()
	return listener, nil
}

func startSuccessor(upgrader *tableflip.Upgrader) error {
	if os.Getpid() == 1 {
		return errors.New("this edge is the first process of its container, which would end with it")
	}
	return upgrader.Upgrade()
}
