package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/lab/devcluster"
	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/sys/config"
)

// A kind is a system that can be started. It runs until its context ends.
type kind struct {
	name  string
	start func(ctx context.Context, s *setting, host *host) (*system, error)
}

var systems = []kind{{"Perch", startPerch}, {"etcd", startEtcd}, {"Valkey", valkey.startCentral}, {"Kvrocks", kvrocks.startCentral}}

func findKind(kinds []kind, name string) (kind, error) {
	var names []string
	for _, k := range kinds {
		if strings.EqualFold(k.name, name) {
			return k, nil
		}
		names = append(names, strings.ToLower(k.name))
	}
	return kind{}, fmt.Errorf("no system is called %q: choose among %s", name, strings.Join(names, ", "))
}

// A system is a running deployment.
type system struct {
	// cluster has an address in each region that speaks Perch's protocol.
	cluster *config.Cluster

	// direct is set if stock clients can reach the server without a gateway.
	direct string

	// The peak is measured on one server, the one in the central region.
	pid     int
	readers []driver
	writer  driver
}

// A driver sends one server requests as fast as it can, in that server's own protocol.
type driver struct {
	name string
	run  func(ctx context.Context, keys uint64, d time.Duration) (done int64, err error)
}

// A host is the folder and the processes of one system.
type host struct {
	dir     string
	cores   string // if set, processes start on these, and so size themselves for them
	running sync.WaitGroup
}

// spawn starts a process that is killed when ctx ends.
func (h *host) spawn(ctx context.Context, name string, env []string, command ...string) (pid int, err error) {
	log, err := os.Create(filepath.Join(h.dir, name+".log"))
	if err != nil {
		return 0, err
	}
	if h.cores != "" {
		command = append([]string{"taskset", "-c", h.cores}, command...)
	}
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.Env = h.dir, log, log, append(os.Environ(), env...)
	if err := errors.Join(cmd.Start(), log.Close()); err != nil {
		return 0, err
	}
	h.running.Go(func() { _ = cmd.Wait() }) // it ends by being killed
	return cmd.Process.Pid, nil
}

func freeAddress() (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return l.Addr().String(), l.Close()
}

// await tries something until it works, for a minute at most.
func await(ctx context.Context, try func(context.Context) error) error {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		attempt, cancel := context.WithTimeout(ctx, 5*time.Second)
		err := try(attempt)
		cancel()
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// central returns the region whose farthest region is nearest: the best place for a
// leader or a primary.
func central(g *geo.Geography) string {
	farthest := func(from string) (longest time.Duration) {
		for _, to := range g.Regions {
			longest = max(longest, g.RoundTrip(from, to))
		}
		return longest
	}
	return slices.MinFunc(g.Regions, func(a, b string) int { return cmp.Compare(farthest(a), farthest(b)) })
}

// perchBinary builds this checkout's, unless one was given.
func (s *setting) perchBinary(ctx context.Context, h *host) (string, error) {
	if s.perch != "" {
		return s.perch, nil
	}
	binary := filepath.Join(h.dir, "perch")
	if out, err := exec.CommandContext(ctx, "go", "build", "-C", "..", "-o", binary, "./cmd/perch").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building perch (run this in its compare folder, or pass --perch): %w: %s", err, out)
	}
	return binary, nil
}

func startPerch(ctx context.Context, s *setting, h *host) (*system, error) {
	binary, err := s.perchBinary(ctx, h)
	if err != nil {
		return nil, err
	}
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Binary: binary, Dir: filepath.Join(h.dir, "cluster"), Geography: s.geography, MaxClockOffset: s.maxClockOffset, NoSlowSync: true,
	})
	if err != nil {
		return nil, err
	}
	h.running.Go(func() {
		<-ctx.Done()
		_ = cluster.Stop() // a node that crashed has shown in the figures
	})
	nodes := cluster.Config().Nodes
	address := nodes[slices.IndexFunc(nodes, func(n config.Node) bool { return n.Region == central(s.geography) })].Client
	c, err := client.New(ctx, client.Options{Addrs: []string{address}, DisableCache: true, DisableDiscovery: true})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	info, err := c.Info(ctx)
	if err != nil {
		return nil, err
	}
	pid, err := strconv.Atoi(info["process_id"])
	return &system{cluster: cluster.Config(), pid: pid, readers: redisReaders(address)}, err
}
