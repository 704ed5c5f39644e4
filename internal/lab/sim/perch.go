package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/config"
)

const clusterName = "sim"

// ErrInterrupted is the outcome of a command that was killed.
var ErrInterrupted = errors.New("interrupted")

// Command is one run of the perch binary by an operator: the real code of package
// admin, on a simulated link to the nodes.
//
// It begins an instant after it is made, so a script can first set its faults. An
// interrupted command stops at once, as under kill -9, but the requests that it has
// sent still arrive.
type Command struct {
	Ended bool
	Err   error

	// Loss is the chance that a request or an answer is lost, and Lateness the chance
	// that one is held up, perhaps for longer than the command waits.
	Loss, Lateness float64

	// Filter, if set, sees each request as it is sent, and each answer. It may drop or
	// delay it, or interrupt the command. The verb is "status", "stage" or an order's.
	Filter func(to *Node, verb string, isAnswer bool) (drop bool, delay time.Duration)

	// Ignores, if set, sees each request as a process is about to serve it. If it returns true, the request is lost.
	Ignores func(p *process, verb string) bool

	// OnRefusal, if set, sees each order that fails, as the process answers it.
	OnRefusal func(p *process, err error)

	// OnEnd, if set, is called an instant after the command has ended in any way.
	OnEnd func()

	holds []*func(*Node) bool // an order to a node for which one holds is answered "try again"

	world      *World
	what       string
	clockError time.Duration // as the operators' was when it began
	region     int           // of the operator's machine
	fibers     []*fiber      // those that have not ended
	running    *fiber
}

// operators is the world's record of the operators' machines.
type operators struct {
	commands   []*Command
	backups    map[string]*backupFile // by path
	quietAt    time.Duration          // when the last request so far arrives
	clockError time.Duration          // how far their clocks are ahead
	leftover   wire.NodeID            // the node of a lost cluster that still has its data, if any
}

// Perch starts a command with a cluster file, such as:
//
//	w.Perch(w.File(), "init", func(ctx context.Context, c *admin.Client) error { return c.Init(ctx) })
func (w *World) Perch(file *config.Cluster, what string, run func(context.Context, *admin.Client) error) *Command {
	c := &Command{world: w, what: what, clockError: w.operators.clockError, region: w.rand.IntN(len(w.regions))}
	w.operators.commands = append(w.operators.commands, c)
	c.logf("starts, with %s", describeFile(file))
	client := admin.NewLinkedClient(file, operatorLink{c}, commandNotes{c})
	client.AllowRegionMajority = true // The simulator puts its nodes anywhere.
	c.spawn(func() { c.end(run(context.Background(), client)) })
	return c
}

// Interrupt kills the command, unless it has ended.
func (c *Command) Interrupt() {
	c.end(ErrInterrupted)
	c.world.After(0, c.stopFibers) // The caller may be one of them.
}

// Wait lets time pass until the command ends, and returns its error. One that takes
// longer than the limit is interrupted.
func (c *Command) Wait(limit time.Duration) error {
	c.world.Until(limit, func() bool { return c.Ended })
	c.Interrupt()
	return c.Err
}

// Must is Wait for a command without which the run fails.
func (c *Command) Must() {
	if err := c.Wait(recoverWithin); err != nil {
		c.world.Failf("no progress: perch %s: %v%s", c.what, err, c.world.excuses())
	}
}

// Unsteady draws faults for the command. It may lose or be late with messages, and may
// be interrupted at any time or around any order.
func (c *Command) Unsteady() *Command {
	w := c.world
	c.Loss = pick(w, 0, 0, 0.05, 0.3)
	c.Lateness = pick(w, 0, 0, 0.1, 0.4)
	if w.chance(0.3) {
		w.After(w.scale(10*time.Millisecond, 5*time.Second), c.Interrupt)
	}
	atEachOrder := pick(w, 0, 0.1, 0.4)
	c.Filter = func(_ *Node, verb string, _ bool) (drop bool, delay time.Duration) {
		if verb != verbStatus && w.chance(atEachOrder) {
			c.Interrupt()
		}
		return false, 0
	}
	return c
}

func (c *Command) end(err error) {
	if c.Ended {
		return
	}
	c.Ended = true
	c.Err = err
	c.logf("ends with error %v", err)
	c.world.After(0, func() {
		if c.OnEnd != nil {
			c.OnEnd()
		}
	})
}

func (c *Command) logf(format string, args ...any) {
	c.world.Logf("perch %s #%d: "+format, append([]any{c.what, slices.Index(c.world.operators.commands, c)}, args...)...)
}

func (c *Command) spawn(run func()) {
	var f *fiber
	f = newFiber(func() {
		run()
		c.fibers = where(c.fibers, func(other *fiber) bool { return other != f })
	})
	c.fibers = append(c.fibers, f)
	c.resumeAfter(0, f)
}

func (c *Command) resumeAfter(d time.Duration, f *fiber) {
	c.world.After(d, func() {
		if !c.Ended {
			c.running = f
			f.resume()
		}
	})
}

func (c *Command) stopFibers() {
	for _, f := range c.fibers {
		f.stop()
	}
	c.fibers = nil
}

// interruptCommands ends the commands that are still running, and frees their goroutines.
func (w *World) interruptCommands() {
	for _, c := range w.operators.commands {
		c.end(ErrInterrupted)
		c.stopFibers()
	}
}

// awaitQuietOperators interrupts all commands, and lets their last requests arrive and end.
func (w *World) awaitQuietOperators() {
	w.interruptCommands()
	w.Run(max(w.operators.quietAt-w.now, 0))
	w.Await("every order is answered", recoverWithin, func() bool { return all(w.nodes, (*Node).idle) })
}

// commandNotes puts what a command tells its operator into the trace.
type commandNotes struct{ command *Command }

func (n commandNotes) Write(line []byte) (int, error) {
	n.command.logf("%s", line[:len(line)-1])
	return len(line), nil
}

// File returns a cluster file that is up to date: it has the members, as voters or readers.
func (w *World) File() *config.Cluster {
	voters := w.Voters()
	return FileOf(voters, where(w.Members(), func(n *Node) bool { return !slices.Contains(voters, n) }))
}

// FileOf returns a cluster file with the given nodes.
func FileOf(voters, readers []*Node) *config.Cluster {
	file := &config.Cluster{Name: clusterName}
	for i, n := range slices.Concat(voters, readers) {
		file.Nodes = append(file.Nodes, config.Node{
			Name: n.String(), Region: n.Region, Peer: n.member().Address, Admin: n.String() + ":8401", Voter: i < len(voters), Share: n.Share,
		})
	}
	return file
}

// inFile is a replica.Config's InFile. A process keeps the file that it started with.
func inFile(file *config.Cluster) func(wire.NodeID) bool {
	if file == nil {
		return nil
	}
	return func(name wire.NodeID) bool {
		return slices.ContainsFunc(file.Nodes, func(n config.Node) bool { return n.Name == string(name) })
	}
}

// fileVoters is a replica.Config's FileVoters. Unless the node was given a file, it has that of an
// operator who calls a node a voter before promoting it, and takes it out once it is removed.
func (n *Node) fileVoters() (voters []wire.NodeID) {
	w := n.world
	if n.File != nil {
		for _, listed := range where(n.File.Nodes, func(c config.Node) bool { return c.Voter }) {
			voters = append(voters, wire.NodeID(listed.Name))
		}
		return voters
	}
	if w.ledger.newest == nil {
		return nil
	}
	for _, m := range w.ledger.newest.Members {
		if m.Voter || w.Node(m.Node).nominated {
			voters = append(voters, m.Node)
		}
	}
	return voters
}

func describeFile(file *config.Cluster) string {
	return describeAll(file.Nodes, func(n config.Node) string {
		if n.Voter {
			return n.Name + "@" + n.Region
		}
		return n.Name + "@" + n.Region + "(reader)"
	})
}

// Init starts perch init.
func (w *World) Init(file *config.Cluster) *Command {
	return w.Perch(file, "init", func(ctx context.Context, c *admin.Client) error { return c.Init(ctx) })
}

// Restore starts perch restore, with a file that [Node.Backup] made.
func (w *World) Restore(file *config.Cluster, path string) *Command {
	return w.Perch(file, "restore "+path, func(ctx context.Context, c *admin.Client) error {
		_, err := c.Restore(ctx, path)
		return err
	})
}

// Member starts perch member add, promote or remove.
func (w *World) Member(file *config.Cluster, verb string, subject *Node) *Command {
	run := (*admin.Client).Add
	switch verb {
	case "promote":
		run = (*admin.Client).Promote
	case "remove":
		run = (*admin.Client).Remove
		subject.dismissed = true
	}
	return w.Perch(file, "member "+verb+" "+subject.String(), func(ctx context.Context, c *admin.Client) error {
		return run(c, ctx, subject.String())
	})
}
