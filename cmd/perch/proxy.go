package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/proxy"
	"github.com/perchdb/perch/internal/certs"
	"github.com/perchdb/perch/internal/config"
)

// proxyReady begins the one line that perch proxy prints to standard output.
const proxyReady = "listening on "

// proxyFlags holds the command line of perch proxy.
type proxyFlags struct {
	proxy.Options
	listen, authority, certificate, key string
	memory, logFormat                   string
	level                               slog.Level
}

func newProxyCommand() *cobra.Command {
	var p proxyFlags
	cmd := &cobra.Command{
		Use:   "proxy",
		Short: "Serve plain Redis clients on the application's machine, by way of some nodes",
		Long: `Serve plain Redis clients on the application's machine. The proxy shares packets
among them, leaves a node that freezes within milliseconds, and retries writes so
that each applies at most once. It keeps no data and no passwords: applications
log in to it as they would to a node.

Name all the nodes of the application's region, and a few of the nearest others.
SIGTERM answers the commands in flight, and then it exits. See docs/clients.md.`,
		Example: "  perch proxy --listen 127.0.0.1:6379 --nodes use-1:6401,use-2:6401,use-3:6401,usw-1:6401 --ca ca.crt",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return p.run(cmd) },
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&p.listen, "listen", "127.0.0.1:6379", "the `address` for applications, or the path of a Unix socket")
	f.StringSliceVar(&p.Nodes, "nodes", nil, "the client `addresses` of nodes")
	f.StringVar(&p.Region, "region", "", "the `region` whose nodes to prefer (default: that of the nearest)")
	f.StringVar(&p.authority, "ca", "", "the cluster's ca.crt `file`, if its nodes use TLS")
	f.StringVar(&p.certificate, "cert", "", "a certificate `file`, with which applications reach the proxy by TLS")
	f.StringVar(&p.key, "key", "", "the `file` with that certificate's key")
	f.IntVar(&p.MaxConnections, "max-connections", 10_000, "how many applications' connections to take")
	f.StringVar(&p.memory, "buffers", "256MiB", "a bound on the `size` of the commands and replies that wait")
	f.TextVar(&p.level, "log-level", p.level, "the least `level` to log: debug, info, warn or error")
	f.StringVar(&p.logFormat, "log-format", "text", "the `format` of the log: text or json")
	require(cmd, "nodes")
	cmd.MarkFlagsRequiredTogether("cert", "key")
	return cmd
}

func (p *proxyFlags) run(cmd *cobra.Command) (err error) {
	if insecure, _ := cmd.Flags().GetBool("insecure"); !insecure {
		if err := p.checkSecurity(); err != nil {
			return err
		}
		p.RequirePassword = p.isExposed()
	}
	if p.MaxBuffered, err = parseSize("buffers", p.memory, 64<<20); err != nil {
		return err
	}
	if p.Log, err = newLog(cmd.ErrOrStderr(), p.logFormat, p.level); err != nil {
		return err
	}
	if p.authority != "" {
		if p.TLS, err = certs.Trust(p.authority); err != nil {
			return err
		}
	}
	listener, err := p.open()
	if err != nil {
		return err
	}
	if err := announce(cmd, nil, proxyReady+"%s", listener.Addr()); err != nil {
		return err
	}
	return proxy.New(p.Options).Serve(cmd.Context(), listener)
}

func (p *proxyFlags) network() string {
	if strings.Contains(p.listen, "/") {
		return "unix"
	}
	return "tcp"
}

// isExposed reports whether other machines may be able to connect.
func (p *proxyFlags) isExposed() bool { return p.network() == "tcp" && !config.IsLoopback(p.listen) }

// checkSecurity keeps passwords and data off the network, unless they are encrypted.
func (p *proxyFlags) checkSecurity() error {
	if p.isExposed() && p.certificate == "" {
		return fmt.Errorf("%s is not a loopback address: give --cert and --key, or pass --insecure if you trust that network", p.listen)
	}
	distant := func(address string) bool { return !config.IsLoopback(address) }
	if slices.ContainsFunc(p.Nodes, distant) && p.authority == "" {
		return errors.New("--nodes has addresses other than loopback: give the cluster's --ca, or pass --insecure if you trust that network")
	}
	return nil
}

func (p *proxyFlags) open() (net.Listener, error) {
	if p.network() == "unix" {
		removeDeadSocket(p.listen)
	}
	if p.certificate == "" {
		return net.Listen(p.network(), p.listen)
	}
	pair, err := tls.LoadX509KeyPair(p.certificate, p.key)
	if err != nil {
		return nil, fmt.Errorf("cannot read --cert and --key: %w", err)
	}
	return tls.Listen(p.network(), p.listen, &tls.Config{Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS12})
}

// removeDeadSocket clears away what a proxy that crashed has left.
func removeDeadSocket(path string) {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != os.ModeSocket {
		return
	}
	socket, err := net.Dial("unix", path)
	if err == nil {
		_ = socket.Close()
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		_ = os.Remove(path) // if that fails, so does listening
	}
}

// withProxies runs a perch proxy for each region of a cluster, if they are wanted, and gives
// their addresses to use. With TLS they borrow the first node's certificate, so that must be for 127.0.0.1.
func withProxies(cmd *cobra.Command, wanted bool, cluster *config.Cluster, use func(byRegion map[string]string) error) error {
	if !wanted {
		return use(nil)
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	args := []string{"proxy", "--insecure", "--listen", "127.0.0.1:0", "--log-level", "warn"}
	if cluster.Certs != "" {
		certificate, key := certs.NodeFiles(cluster, cluster.Nodes[0].Name)
		args = append(args, "--ca", certs.AuthorityFile(cluster), "--cert", certificate, "--key", key)
	}
	for _, n := range cluster.Nodes {
		args = append(args, "--nodes", n.Client)
	}
	addresses := map[string]string{}
	for _, n := range cluster.Nodes {
		if addresses[n.Region] != "" {
			continue
		}
		ctx, stop := context.WithCancel(cmd.Context())
		process := exec.CommandContext(ctx, self, slices.Concat(args, []string{"--region", n.Region})...)
		process.Stderr = cmd.ErrOrStderr()
		defer func() {
			stop()
			_ = process.Wait() // it says that it was killed
		}()
		if addresses[n.Region], err = startProxy(process); err != nil {
			return fmt.Errorf("cannot start the proxy of %s: %w", n.Region, err)
		}
	}
	return use(addresses)
}

func startProxy(process *exec.Cmd) (address string, err error) {
	output, err := process.StdoutPipe()
	if err != nil {
		return "", err
	}
	if err := process.Start(); err != nil {
		return "", err
	}
	line, err := bufio.NewReader(output).ReadString('\n')
	return strings.TrimSpace(strings.TrimPrefix(line, proxyReady)), err
}
