package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/cloudflare/tableflip"
	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/tcp"
	"github.com/perchdb/perch/internal/sys/unixsocket"
)

// openPorts returns the applications' ports, which an earlier edge may have passed on, and serves the admin port. On SIGUSR2
// the edge runs its command line again, with the program that is installed by then. It retires once that successor has the ports.
func (e *edgeFlags) openPorts(cmd *cobra.Command, server *edge.Edge, proxy poll.Proxy) ([]poll.Listener, error) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR2)
	upgrader, err := tableflip.New(tableflip.Options{})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(cmd.Context(), upgrader.Stop) // It has a second descriptor of each port.
	if err := server.StartFailure(); err != nil && upgrader.HasParent() {
		return nil, fmt.Errorf("the new edge reaches no node, so the old one keeps the port: %w", err)
	}
	closeAdminPort, err := e.serveAdminPort(cmd, upgrader, server)
	if err != nil {
		return nil, fmt.Errorf("%w; give another address with --admin", err)
	}
	var listeners []poll.Listener
	var addresses []string
	for _, address := range e.listen {
		port, err := inherit(upgrader, address)
		if err != nil {
			return nil, fmt.Errorf("%w; give another address with --listen", err)
		}
		listeners, addresses = append(listeners, proxy.Listen(port)), append(addresses, port.Addr().String())
	}
	if err := announce(cmd, nil, "listening on %s", strings.Join(addresses, " and ")); err != nil {
		return nil, err
	}
	if err := e.reloads.Listen(e.control, upgrader.HasParent()); err != nil {
		return nil, err
	}
	tellSystemd(e.Log, fmt.Sprint("MAINPID=", os.Getpid()), daemon.SdNotifyReady)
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
			closeAdminPort()
			server.Retire()
		}
	}()
	return listeners, nil
}

// inherit opens a port, unless the last edge has passed it on.
func inherit(upgrader *tableflip.Upgrader, address string) (poll.Port, error) {
	path, isUnix := socketPath(address)
	// The first word is only a label. Under "unix", an edge that fails to start would remove its predecessor's file.
	port, err := upgrader.ListenWithCallback("tcp", address, func(string, string) (net.Listener, error) {
		if isUnix {
			return unixsocket.Listen(path)
		}
		return tcp.ListenForClients(address)
	})
	if err != nil {
		return nil, err
	}
	return port.(poll.Port), nil
}

// serveAdminPort ends at SIGTERM, when the applications' ports close too.
func (e *edgeFlags) serveAdminPort(cmd *cobra.Command, upgrader *tableflip.Upgrader, server *edge.Edge) (stop func(), _ error) {
	const maxCallers = 64
	if e.admin == "" {
		return func() {}, nil
	}
	port, err := inherit(upgrader, e.admin)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(cmd.Context())
	context.AfterFunc(ctx, func() { _ = port.Close() })
	go func() {
		if err := (admin.Port{MaxStrangers: maxCallers}).Serve(admin.NewEdgeServer(server.Status), port); ctx.Err() == nil {
			e.Log.Error("the admin port has failed", "error", err)
		}
	}()
	return stop, nil
}

func startSuccessor(upgrader *tableflip.Upgrader) error {
	if os.Getpid() == 1 {
		return errors.New("this edge is the first process of its container, which would end with it")
	}
	return upgrader.Upgrade()
}
