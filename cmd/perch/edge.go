package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/data/cache"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/collector"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/logs"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/reload"
)

// maxEdgeDrift keeps the clock running forward. Sub-leases allow for far less.
const maxEdgeDrift = 999_000

// edgeFlags holds the command line of perch edge.
type edgeFlags struct {
	edge.Options
	listen                      []string
	admin, buffers, cache       string
	authority, certificate, key string
	skew                        clock.Skew
	log                         *logs.Log

	control string
	reloads reload.Requests
	running atomic.Pointer[edge.Edge]
}

func newEdgeCommand() *cobra.Command {
	var e edgeFlags
	cmd := &cobra.Command{
		Use:   "edge",
		Short: "Serve stock Redis clients on the application's machine, by way of some nodes",
		Long: `Serve stock Redis clients on the application's machine. The edge shares packets
among them, leaves a node that is silent for 12 ms beyond its round trip, and retries
writes so that each applies at most once. Reads that repeat come from its cache, and
are linearizable all the same. It needs no cluster file and no disk.
Applications log in to it as they would to a node.

--nodes are seeds: the edge learns the cluster's members from them, and follows those.
Name two or three, by host names that will outlast the machines. If the nodes want
passwords, it learns the members at the first login. For an edge that may stand idle,
give --user and --password-file of a user that needs no rights.
On SIGUSR2 it starts a new edge, which takes over the ports, and then finishes its own
connections. On SIGTERM it answers the commands in flight, and then exits. SIGHUP reloads
--ca, --cert and --key. After a restore, it also moves the edge to the restored
cluster, unless the old one still serves.`,
		Example: "  perch edge --nodes use-1:6401,usw-1:6401,euw-1:6401 --ca ca.crt --listen unix:/run/perch-edge/edge.sock",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return e.run(cmd) },
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringSliceVar(&e.Nodes, "nodes", nil, "the client `addresses` of some nodes, with commas between them")
	f.StringVar(&e.Cluster, "cluster", "", "the cluster's `name`; no node of another is used (default: the name in --ca)")
	f.StringArrayVar(&e.listen, "listen", []string{"127.0.0.1:6379"}, "an `address` for applications, or unix:PATH; it may be repeated")
	f.StringVar(&e.admin, "admin", "", "an `address` for /metrics, /healthz and /readyz, which need no password")
	f.StringVar(&e.Region, "region", "", "the `region` whose nodes to prefer (default: that of the nearest of --nodes)")
	f.StringVar(&e.cache, "cache", defaultEdgeCache, "a bound on the `size` of the cache, whose reads are linearizable; 0 keeps nothing")
	// TLS is off on both sides because loopback needs none. Other addresses are refused without it. Its cost to the
	// edge was not measured; journal/security.md has a node's.
	f.StringVar(&e.authority, "ca", "", "the cluster's ca.crt `file`, if its nodes use TLS")
	f.StringVar(&e.certificate, "cert", "", "a certificate `file`, with which applications reach the edge by TLS, except at a Unix socket")
	f.StringVar(&e.key, "key", "", "the `file` with that certificate's key")
	f.IntVar(&e.MaxConnections, "max-connections", edge.DefaultMaxConnections, "how many applications' connections to take")
	f.StringVar(&e.buffers, "buffers", "256MiB", "a bound on the `size` of the commands and replies that wait")
	// It saves the connections to other members. It is off because the edge then fails once its nodes have been replaced (journal/seeds.md).
	f.BoolVar(&e.DisableDiscovery, "only-listed", false, "use no node but those of --nodes, as when they are proxies")
	// For when to use it, see clock.Skew.
	f.Float64Var(&e.skew.DriftPPM, "clock-drift-ppm", 0, "for tests: run the cache's clock fast or slow, by so many `millionths`")
	controlFlag(cmd, &e.control)
	withLog(cmd, &e.log)
	require(cmd, "nodes")
	cmd.MarkFlagsRequiredTogether("cert", "key")
	return cmd
}

func (e *edgeFlags) run(cmd *cobra.Command) error {
	if err := e.check(); err != nil {
		return err
	}
	if insecure, _ := cmd.Flags().GetBool("insecure"); !insecure {
		if err := e.checkSecurity(); err != nil {
			return err
		}
		e.RequirePassword = slices.ContainsFunc(e.listen, isOnNetwork)
	}
	e.SendPassword = sendsPassword(cmd)
	if err := errors.Join(e.loadLogin(cmd), e.load()); err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		go collector.Pace(cmd.Context())
	}
	proxy, err := poll.NewProxy()
	if err != nil {
		return err
	}
	defer proxy.Close()
	e.Wrap = proxy.Dialed
	// The port opens once the edge knows the tick, so that it can date its first clients' writes.
	server := e.newEdge()
	listeners, err := e.openPorts(cmd, server, proxy)
	if err != nil {
		return err
	}
	return server.Serve(cmd.Context(), listeners...)
}

func socketPath(address string) (path string, isUnix bool) {
	return strings.CutPrefix(address, "unix:")
}

func isOnNetwork(address string) bool {
	_, isUnix := socketPath(address)
	return !isUnix && !config.IsLoopback(address)
}

func (e *edgeFlags) check() error {
	if len(e.Nodes) == 0 {
		return errors.New("--nodes is empty: give the client addresses of some nodes")
	}
	ports := slices.Clone(e.Nodes)
	for i, address := range e.listen {
		switch path, isUnix := socketPath(address); {
		case slices.Contains(e.Nodes, address):
			return fmt.Errorf("%s is among --nodes: give another address with --listen", address)
		case slices.Contains(e.listen[:i], address), address == e.admin:
			return fmt.Errorf("%q is given twice: give each address of --listen and --admin once", address)
		case !isUnix:
			ports = append(ports, address)
		case path == "" || path[0] == '@':
			return fmt.Errorf("%q names no file: give a path, such as unix:/run/perch-edge/edge.sock", address)
		}
	}
	if e.admin != "" {
		ports = append(ports, e.admin)
	}
	for _, address := range ports {
		if host, _, err := net.SplitHostPort(address); err != nil || host == "unix" {
			return fmt.Errorf("%q is no address: give a host and a port, such as 127.0.0.1:6401", address)
		}
	}
	if !(math.Abs(e.skew.DriftPPM) <= maxEdgeDrift) {
		return fmt.Errorf("--clock-drift-ppm must be within %d of zero", maxEdgeDrift)
	}
	if e.MaxConnections < 1 {
		return errors.New("--max-connections must be at least 1")
	}
	return nil
}

// checkSecurity keeps passwords and data off the network, unless they are encrypted.
func (e *edgeFlags) checkSecurity() error {
	if i := slices.IndexFunc(e.listen, isOnNetwork); i >= 0 && e.certificate == "" {
		return fmt.Errorf("%s is not a loopback address: give --cert and --key, or pass --insecure if you trust that network", e.listen[i])
	}
	isDistant := func(address string) bool { return !config.IsLoopback(address) }
	if slices.ContainsFunc(e.Nodes, isDistant) && e.authority == "" {
		return errors.New("--nodes has addresses other than loopback: give the cluster's --ca, or pass --insecure if you trust that network")
	}
	return nil
}

// loadLogin takes none from the environment alone, which may be an operator's shell.
func (e *edgeFlags) loadLogin(cmd *cobra.Command) (err error) {
	if !cmd.Flags().Changed("user") && !cmd.Flags().Changed("password-file") {
		return nil
	}
	if e.User, e.Password, err = credentials(cmd); err == nil && e.Password == "" {
		return errors.New("the edge's own login has no password: set PERCH_PASSWORD, or give --password-file")
	}
	return err
}

// load completes the options.
func (e *edgeFlags) load() (err error) {
	e.Log = e.log.Logger
	if e.MaxBuffered, err = parseSize("buffers", e.buffers, 64<<20); err != nil {
		return err
	}
	if err := e.makeCache(); err != nil {
		return err
	}
	return e.loadCertificates()
}

const defaultEdgeCache = "1GiB"

// parseCacheSize returns zero for no cache.
func parseCacheSize(text string) (int64, error) {
	size, err := parseSize("cache", text, 0)
	isUsable := cache.MinSize <= size && size <= cache.MaxSize
	if err != nil || size != 0 && !isUsable {
		return 0, fmt.Errorf("--cache is %q: give a size from 1MiB to 64GiB with no comma, or 0 for no cache", text)
	}
	return size, nil
}

func (e *edgeFlags) makeCache() error {
	size, err := parseCacheSize(cmp.Or(e.cache, defaultEdgeCache))
	if size == 0 {
		return err
	}
	e.Cache = cache.NewMemory(size, clock.New(e.skew).Mono)
	return nil
}
