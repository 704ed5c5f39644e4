package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

type node struct {
	target
	peer, admin   string
	place         int // its region's index in the geography
	voter, member bool
	used          bool          // it has been a member, so its name cannot be given to a replacement
	jump          time.Duration // how far its wall clock is from its region's
	process       *process
}

type process struct {
	*exec.Cmd
	doomed atomic.Bool // it was told to end
	done   chan struct{}
}

func (n *node) path(suffix string) string { return filepath.Join(*dir, n.Name+suffix) }

// A cluster is perch serve processes on this machine. Each has a cluster file of its own, in which its peers'
// addresses are proxies; the operator's commands get one with the members' true addresses.
type cluster struct {
	*recorder
	network
	geo     geography
	nodes   []*node // members, former members and spares
	port    int     // the last that a node was given
	rng     *rand.Rand
	fault   Fault // the one in progress
	laggard *node // if set, the clocks within 20 ms of it are 40 ms behind the rest
	load    *load
	ctx     context.Context // ends a long fault early
}

func newCluster(geo geography, rec *recorder) (*cluster, error) {
	c := &cluster{recorder: rec, geo: geo, port: *firstPort, rng: rand.New(rand.NewPCG(*seed, 1<<32))}
	c.cut, c.sockets = map[[2]*node]bool{}, map[net.Conn]bool{}
	add := func(n *node, voter, member bool) {
		n.voter, n.member, n.used = voter, member, member
		c.nodes = append(c.nodes, n)
	}
	for i, place := range slices.Concat(geo.voters, geo.readers) {
		add(c.newNode(geo.regions[place], place), i < len(geo.voters), true)
	}
	// Spares have regions of their own, so that no change of members leaves a region that the cluster cannot lose.
	for i := range 3 * *rounds {
		add(c.newNode(fmt.Sprint("new", i), c.rng.IntN(len(geo.regions))), i%3 > 0, false)
	}
	for _, n := range c.nodes {
		if err := c.writeFile(n.path(".toml"), c.nodes, n); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func (c *cluster) newNode(region string, place int) *node {
	return &node{
		target: target{Name: fmt.Sprint(region, "-", len(c.nodes)), Region: region, Client: freeAddress(&c.port)},
		peer:   freeAddress(&c.port), admin: freeAddress(&c.port), place: place}
}

func freeAddress(port *int) string {
	for {
		*port++
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", *port)); err == nil {
			listener.Close()
			return listener.Addr().String()
		}
	}
}

// writeFile writes a cluster file for a node, or for the operator if that is nil.
func (c *cluster) writeFile(path string, nodes []*node, owner *node) (err error) {
	text := "cluster = 'blackbox'\n"
	if c.geo.promise != "" {
		text += fmt.Sprintf("max_clock_offset = %q\n", c.geo.promise)
	}
	for _, n := range nodes {
		peer := n.peer
		if owner != nil && owner != n {
			if peer, err = c.proxy(c.geo, owner, n); err != nil {
				return err
			}
		}
		text += fmt.Sprintf("\n[[node]]\nname = %q\nregion = %q\nclient = %q\npeer = %q\nadmin = %q\nvoter = %t\n",
			n.Name, n.Region, n.Client, peer, n.admin, n.member && n.voter)
	}
	return os.WriteFile(path, []byte(text), 0o644)
}

// listAsVoter corrects every node's file after a change of members, as docs/operations.md asks. A restart of the
// majority would otherwise wait for a voter that has been removed.
func (c *cluster) listAsVoter(n *node, voter bool) {
	line := func(voter bool) string { return fmt.Sprintf("admin = %q\nvoter = %t\n", n.admin, voter) }
	for _, owner := range c.nodes {
		text, err := os.ReadFile(owner.path(".toml"))
		c.must(err)
		corrected := strings.Replace(string(text), line(!voter), line(voter), 1)
		c.must(os.WriteFile(owner.path(".toml"), []byte(corrected), 0o644))
	}
}

func (c *cluster) where(keep func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !keep(n) })
}

func (c *cluster) members() []*node { return c.where(func(n *node) bool { return n.member }) }

func (c *cluster) voters() []*node { return c.where(func(n *node) bool { return n.member && n.voter }) }

func (c *cluster) besides(some ...*node) []*node {
	return c.where(func(n *node) bool { return !slices.Contains(some, n) })
}

// tolerated is how many voters the cluster can do without.
func (c *cluster) tolerated() int { return (len(c.voters()) - 1) / 2 }

func (c *cluster) readers() []*node {
	return c.where(func(n *node) bool { return n.member && !n.voter })
}

// region returns the members of some voter's region.
func (c *cluster) region() []*node {
	region := pick(c.rng, c.voters()).Region
	return c.where(func(n *node) bool { return n.member && n.Region == region })
}

func (c *cluster) shuffledVoters() []*node {
	voters := c.voters()
	c.rng.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return voters
}

// minority returns the leader, and as many other voters as can be spared.
func (c *cluster) minority() []*node {
	leader := c.leader()
	others := slices.DeleteFunc(c.shuffledVoters(), func(n *node) bool { return n == leader })
	return append([]*node{leader}, others[:c.tolerated()-1]...)
}

func targetsOf(nodes []*node) (targets []target) {
	for _, n := range nodes {
		targets = append(targets, n.target)
	}
	return targets
}

func namesOf(nodes []*node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}

func (c *cluster) form() error {
	c.start(c.members()...)
	if err := c.await("/healthz", c.members()...); err != nil {
		return err
	}
	if err := c.operate("init"); err != nil {
		return err
	}
	return c.await("/readyz", c.members()...)
}

// operate runs one of the operator's commands.
func (c *cluster) operate(args ...string) error {
	if err := c.writeFile(operatorsFile(), c.members(), nil); err != nil {
		return err
	}
	_, err := perch(*patience, operatorsFile(), args...)
	return err
}

func operatorsFile() string { return filepath.Join(*dir, "cluster.toml") }

// must notes a failure and lets the run go on.
func (c *cluster) must(err error) {
	if err != nil {
		c.upset("in %s: %v", c.fault.Name, err)
	}
}

func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		c.fault.Stopped = append(c.fault.Stopped, n.Name)
		c.must(c.serve(n))
	}
}

func (c *cluster) serve(n *node) error {
	out, err := os.OpenFile(n.path(".log"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	offset := c.offset(n) + n.jump
	ppm := *drift * (n.place%2*2 - 1)
	if c.laggard != nil {
		offset = 20 * time.Millisecond
		ppm = 0
	}
	if c.laggard != nil && c.geo.oneWay[n.place][c.laggard.place] < 20 {
		offset = -offset
	}
	p := &process{done: make(chan struct{}), Cmd: exec.Command(*binary, "serve", "--config", n.path(".toml"),
		"--node", n.Name, "--data", n.path(""), "--memory", "1GiB", "--log-retention", "2MiB",
		fmt.Sprint("--clock-offset=", offset), fmt.Sprint("--clock-drift-ppm=", ppm))}
	// The node gets a pipe, not the file, so that it can still say why when its disk fails.
	p.Stderr, p.Env = io.MultiWriter(out), append(os.Environ(), "GOMAXPROCS=2")
	if err := p.Start(); err != nil {
		return errors.Join(err, out.Close())
	}
	n.process = p
	go func() {
		defer close(p.done)
		defer out.Close()
		if err := p.Wait(); !p.doomed.Load() {
			c.upset("%s ended by itself (%v): see %s", n.Name, err, n.path(".log"))
		}
	}()
	return nil
}

func (c *cluster) signal(s syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		if n.process != nil {
			c.fault.Stopped = append(c.fault.Stopped, n.Name)
			if s == syscall.SIGKILL || s == syscall.SIGTERM {
				n.process.doomed.Store(true)
			}
			_ = n.process.Process.Signal(s) // it may have ended, which is noted elsewhere
		}
	}
}

func (c *cluster) kill(nodes ...*node) {
	c.signal(syscall.SIGKILL, nodes...)
	for _, n := range nodes {
		if n.process != nil {
			<-n.process.done
		}
	}
}

// awaitExit returns an error unless the node ends with that status.
func (c *cluster) awaitExit(n *node, status int) error {
	select {
	case <-n.process.done:
		if n.process.ProcessState.ExitCode() != status {
			return fmt.Errorf("%s ended with %v", n.Name, n.process.ProcessState)
		}
		return nil
	case <-time.After(*patience):
		c.kill(n)
		return fmt.Errorf("%s did not stop", n.Name)
	}
}

// await waits for a page of each node's admin port to answer 200.
func (c *cluster) await(page string, nodes ...*node) error {
	return persist(func() (err error) {
		for _, n := range nodes {
			_, failed := n.get(page)
			err = errors.Join(err, failed)
		}
		return err
	})
}

// clock records how long after an instant a node came to be in some state, or that it had not by the limit.
func (c *cluster) clock(promise check, n *node, since, limit time.Duration, reached func() bool) {
	for !reached() && c.now()-since < limit {
		time.Sleep(20 * time.Millisecond)
	}
	c.fault.Waits = append(c.fault.Waits, Wait{promise, n.Name, c.now() - since})
}

// get returns a page, with an error too unless its status is 200.
func (n *node) get(page string) (string, error) {
	response, err := (&http.Client{Timeout: 2 * time.Second}).Get("http://" + n.admin + page)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s of %s: %s", page, n.Name, text)
	}
	return string(text), err
}

// expectWaiting demands that nodes without a majority are not ready, and say why.
func (c *cluster) expectWaiting(nodes ...*node) {
	for _, n := range nodes {
		c.must(persist(func() error {
			why, err := n.get("/readyz")
			if err == nil {
				c.upset("in %s: %s is ready without a majority", c.fault.Name, n.Name)
			} else if strings.TrimSpace(why) == "" {
				return fmt.Errorf("%s does not say why it waits: %w", n.Name, err)
			}
			return nil
		}))
	}
}

var peakMemory = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

// checkMemory holds a process to its --memory, where the system tells its peak.
func (c *cluster) checkMemory(n *node) {
	status, _ := os.ReadFile(fmt.Sprint("/proc/", n.process.Process.Pid, "/status"))
	if peak := peakMemory.FindSubmatch(status); peak != nil {
		if kB, _ := strconv.Atoi(string(peak[1])); kB > 1<<20 {
			c.upset("in %s: %s has used %d MiB, with --memory 1GiB", c.fault.Name, n.Name, kB>>10)
		}
	}
}

func (n *node) namesNoLeader() bool {
	info, _ := n.ask("INFO")
	return strings.Contains(info.text, "perch_leader:\r")
}

// leader returns a voter that says that it leads.
func (c *cluster) leader() *node {
	leader := c.voters()[0]
	c.must(persist(func() error {
		for _, n := range c.voters() {
			if info, _ := n.ask("INFO"); strings.Contains(info.text, "perch_leader:"+n.Name+"\r") {
				leader = n
				return nil
			}
		}
		return errors.New("no voter says that it leads")
	}))
	return leader
}
