// Package fakeserver imitates a cluster's client side, for testing clients. Its
// nodes share one map, so it is linearizable until a test makes it misbehave,
// which a real cluster cannot be made to do on demand.
package fakeserver

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/protocol/logid"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/sublease"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/tcp"
)

// Replies with a special meaning to a Hook.
const (
	HangUp   = "hang up" // closes the connection
	Withhold = ""        // sends nothing
)

// Null is the reply for an absent key or a failed condition.
const Null = "$-1\r\n"

// A Hook stands between a node and each command but SUBLEASE and an untagged INFO or HELLO, given
// without its prefixes. It returns the encoded reply, and may call run to get the right one.
type Hook func(args []string, run func() string) string

// A Cluster is a set of fake nodes.
type Cluster struct {
	Config config.Cluster
	Nodes  []*Node

	// Dial reaches the nodes from the test's own host. It is nil outside a bubble.
	Dial tcp.DialFunc

	// Tick is the log's. A write that states any other is refused as too old.
	Tick atomic.Int64

	// Position is what INFO says of the log's end.
	Position atomic.Int64

	// Log is what INFO says of the cluster. If it is nil, INFO says nothing, as in earlier releases.
	Log atomic.Pointer[logid.ID]

	// RefusesLogins makes every password wrong.
	RefusesLogins atomic.Bool

	// RefusesInfo makes the nodes answer INFO as they would to a client that has not logged in.
	RefusesInfo atomic.Bool

	// Lends makes the nodes grant sub-leases: see lending.go.
	Lends atomic.Bool

	mu      sync.Mutex
	data    map[string]string
	replies map[string]string // by ONCE token
	floors  map[string]int64  // by session
	fence   int
	writing map[string]int // by key, the writes that wait for sub-leases to end
}

// A Node is one listener of a Cluster. The first is always the leader, and the
// second its backup.
type Node struct {
	config.Node
	Commands  atomic.Int64 // counts tagged commands
	Renewals  atomic.Int64 // of sub-leases, which are not among those
	Warming   atomic.Int64 // what INFO says of that
	Overflows atomic.Int64 // and of this
	Unleased  atomic.Bool  // and of this

	// Host is the node's own. It is nil outside a bubble.
	Host *bubble.Host

	cluster *Cluster
	hook    atomic.Pointer[Hook]
	more    atomic.Value // see AddToInfo
	reads   atomic.Int64
	ring    ring
	running bubble.RWMutex // locked for writing while the node is paused
}

// Start runs a node in each of the given regions until the test ends. In a bubble, they are on its network.
func Start(t testing.TB, regions ...string) *Cluster {
	c := &Cluster{data: map[string]string{}, replies: map[string]string{}, floors: map[string]int64{}, writing: map[string]int{}}
	if network := bubble.NetworkOf(t); network != nil {
		c.Dial = network.Local.Dial
	}
	for i, region := range regions {
		host, listener, err := listen(t, region)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		n := &Node{cluster: c, Host: host, Node: config.Node{
			Name: fmt.Sprintf("%s-%d", region, i), Region: region, Client: listener.Addr().String(), Voter: true,
		}}
		c.Nodes = append(c.Nodes, n)
		c.Config.Nodes = append(c.Config.Nodes, n.Node)
		go n.accept(listener)
	}
	return c
}

func listen(t testing.TB, region string) (*bubble.Host, net.Listener, error) {
	network := bubble.NetworkOf(t)
	if network == nil {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		return nil, listener, err
	}
	host := network.NewHost(region)
	listener, err := host.Listen(host.Address(6400))
	return host, listener, err
}

// Addrs returns the nodes' addresses.
func (c *Cluster) Addrs() (addrs []string) {
	for _, n := range c.Nodes {
		addrs = append(addrs, n.Client)
	}
	return addrs
}

// AddToInfo has INFO end with some lines.
func (n *Node) AddToInfo(lines string) { n.more.Store(lines) }

// SetHook replaces the node's hook.
func (n *Node) SetHook(h Hook) { n.hook.Store(&h) }

// Pause freezes the node until Resume.
func (n *Node) Pause() { n.running.Lock() }

// Resume ends a Pause.
func (n *Node) Resume() { n.running.Unlock() }

func (n *Node) accept(listener net.Listener) {
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		go n.serve(socket)
	}
}

func (n *Node) serve(socket net.Conn) {
	defer func() { _ = socket.Close() }()
	in, out := bufio.NewReaderSize(socket, 64<<10), bufio.NewWriterSize(socket, 64<<10)
	for owesReply := false; ; {
		args, err := readCommand(in)
		if err != nil {
			return
		}
		n.running.RLock()
		reply := n.answer(args)
		n.running.RUnlock()
		if reply == HangUp {
			return
		}
		if isUntagged := args[0] != "TAGGED"; isUntagged && (owesReply || reply == Withhold) { // Replies keep their order.
			owesReply, reply = true, Withhold
		}
		_, _ = out.WriteString(reply) // an error stays until Flush
		if in.Buffered() == 0 && out.Flush() != nil {
			return
		}
	}
}

func readCommand(in *bufio.Reader) ([]string, error) {
	argc, err := readLength(in)
	args := make([]string, argc)
	for i := 0; i < argc && err == nil; i++ {
		var n int
		if n, err = readLength(in); err == nil {
			arg := make([]byte, n+2)
			_, err = io.ReadFull(in, arg)
			args[i] = string(arg[:n])
		}
	}
	return args, err
}

func readLength(in *bufio.Reader) (int, error) {
	line, err := in.ReadSlice('\n')
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(line[1 : len(line)-2]))
}

func (n *Node) answer(args []string) string {
	if args[0] == "INFO" || args[0] == "HELLO" {
		return n.once("", args)
	}
	if args[0] != "TAGGED" {
		return n.throughHook(args, func() string { return n.once(cutOnce(args)) })
	}
	tag, token, args := args[1], "", args[2:]
	if args[0] == "ONCE" {
		token, args = args[1], args[2:]
	}
	run := func() string { return n.once(token, args) }
	switch args[0] {
	case sublease.RenewCommand:
		return "*2\r\n" + bulk(tag) + n.grant(args[1])
	case sublease.LendCommand:
		args = args[1:]
		run = func() string { return n.lend(args) }
	}
	n.Commands.Add(1)
	if args[0] == "TICK" {
		tick := args[1]
		args = args[2:]
		run = func() string { return n.onceAt(token, tick, args) }
	}
	if args[0] == "SEQ" {
		run = n.cluster.inSession(token, args[1], args[3], run)
		token += ":" + args[1]
		args = args[4:]
	}
	reply := n.throughHook(args, run)
	if reply == HangUp || reply == Withhold {
		return reply
	}
	return "*2\r\n" + bulk(tag) + reply
}

// cutOnce is for an untagged command, whose tick and floor are not checked.
func cutOnce(args []string) (token string, command []string) {
	for ; len(args) > 2 && slices.Contains([]string{"ONCE", "TICK", "SEQ", "FLOOR"}, args[0]); args = args[2:] {
		if args[0] == "ONCE" || args[0] == "SEQ" {
			token += ":" + args[1]
		}
	}
	return strings.TrimPrefix(token, ":"), args
}

func (n *Node) throughHook(args []string, run func() string) string {
	if hook := n.hook.Load(); hook != nil {
		return (*hook)(args, run)
	}
	return run()
}

// inSession wraps a numbered write, so that it obeys and raises its session's floor.
func (c *Cluster) inSession(name, number, floor string, run func() string) func() string {
	return func() string {
		n, _ := strconv.ParseInt(number, 10, 64)
		f, _ := strconv.ParseInt(floor, 10, 64)
		if n < c.RaiseFloor(name, f) {
			return "-" + once.BelowFloor + "\r\n"
		}
		return run()
	}
}

// RaiseFloor returns a session's floor, after raising it to at least floor.
func (c *Cluster) RaiseFloor(session string, floor int64) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.floors[session] = max(c.floors[session], floor)
	return c.floors[session]
}

// Floors returns the floor of each session.
func (c *Cluster) Floors() map[string]int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.floors)
}

func (n *Node) onceAt(token, tick string, args []string) string {
	if now := strconv.FormatInt(n.cluster.Tick.Load(), 10); tick != now {
		return "-UNKNOWN too old: the log's tick is " + now + "\r\n"
	}
	return n.once(token, args)
}

func (n *Node) once(token string, args []string) string {
	c := n.cluster
	defer c.takeBack(args)()
	c.mu.Lock()
	defer c.mu.Unlock()
	if token == "" {
		return n.execute(args[0], args[1:])
	}
	if _, ok := c.replies[token]; !ok {
		c.replies[token] = n.execute(args[0], args[1:])
	}
	return c.replies[token]
}

func (n *Node) execute(name string, args []string) string {
	data := n.cluster.data
	switch name {
	case "HELLO":
		if n.cluster.RefusesLogins.Load() {
			return "-WRONGPASS invalid username-password pair\r\n"
		}
		return "+OK\r\n"
	case "CLIENT":
		return "+OK\r\n"
	case "PING":
		return "+PONG\r\n"
	case "LOGID":
		return bulk("log")
	case "LASTTICK":
		return fmt.Sprintf(":%d\r\n", n.cluster.Tick.Load())
	case "INFO":
		if n.cluster.RefusesInfo.Load() {
			return "-NOAUTH Authentication required.\r\n"
		}
		more, _ := n.more.Load().(string)
		return bulk(n.info() + n.cluster.identity() + more)
	case "GET":
		return n.get(args[0])
	case "MGET":
		var reply strings.Builder
		for _, key := range args {
			reply.WriteString(n.get(key))
		}
		return "*" + strconv.Itoa(len(args)) + "\r\n" + reply.String()
	case "SET":
		old, exists := data[args[0]]
		// It has no TTLs, so it ignores PX.
		if has := func(option string) bool { return len(args) > 2 && args[2] == option }; has("NX") && exists ||
			has("XX") && !exists || has("IFEQ") && (!exists || old != args[3]) {
			return Null
		}
		data[args[0]] = args[1]
		return "+OK\r\n"
	case "MSET":
		for i := 0; i < len(args); i += 2 {
			data[args[i]] = args[i+1]
		}
		return "+OK\r\n"
	case "FENCE", "FENCEBY", "MSETFENCED":
		return n.passFence(name, args)
	case "DEL":
		before := len(data)
		for _, key := range args {
			delete(data, key)
		}
		return fmt.Sprintf(":%d\r\n", before-len(data))
	case "BLPOP": // Every list has the numbers from 1 on.
		return bulk(strings.Trim(n.execute("INCRBY", []string{args[0], "1"}), ":\r\n"))
	case "INCRBY":
		old, _ := strconv.Atoi(data[args[0]])
		delta, _ := strconv.Atoi(args[1])
		data[args[0]] = strconv.Itoa(old + delta)
		return ":" + data[args[0]] + "\r\n"
	}
	return "-ERR unknown command\r\n"
}

// passFence knows one lane.
func (n *Node) passFence(name string, args []string) string {
	c := n.cluster
	switch {
	case len(args) == 1:
	case args[1] != strconv.Itoa(c.fence):
		return "-FENCED the fence has been advanced\r\n"
	case name == "MSETFENCED":
		return n.execute("MSET", args[2:])
	case name == "FENCEBY":
		step, _ := strconv.Atoi(args[2])
		c.fence += step
	default:
		c.fence++
	}
	return fmt.Sprintf(":%d\r\n", c.fence)
}

func (n *Node) get(key string) string {
	n.reads.Add(1)
	if value, ok := n.cluster.data[key]; ok {
		return bulk(value)
	}
	return Null
}

func (n *Node) info() string {
	nodes, lease := n.cluster.Nodes, "held"
	if n.Unleased.Load() {
		lease = "none"
	}
	return fmt.Sprintf("# Perch\r\nperch_node:%s\r\nperch_region:%s\r\nperch_leader:%s\r\nperch_backup:%s\r\n"+
		"perch_lease:%s\r\nperch_ballot:1\r\nperch_reads_local:%d\r\nperch_warming:%d\r\nperch_beyond_memory:%d\r\nperch_tick:%d\r\nperch_position:%d\r\n",
		n.Name, n.Region, nodes[0].Name, nodes[1%len(nodes)].Name, lease, n.reads.Load(), n.Warming.Load(), n.Overflows.Load(), n.cluster.Tick.Load(),
		n.cluster.Position.Load())
}

func bulk(s string) string { return "$" + strconv.Itoa(len(s)) + "\r\n" + s + "\r\n" }

// LoseABlockedRead has the log grow while the first blocking XREAD fails. The next is answered with its id.
func (c *Cluster) LoseABlockedRead() {
	var lost atomic.Bool
	for _, n := range c.Nodes {
		n.SetHook(func(args []string, run func() string) string {
			switch {
			case args[0] != "XREAD":
				return run()
			case args[1] != "BLOCK":
				return Null
			case lost.Swap(true):
				return bulk(args[len(args)-1])
			}
			c.Position.Add(1)
			return "-NOLEASE cut off\r\n"
		})
	}
}

func (c *Cluster) identity() string {
	id := c.Log.Load()
	if id == nil {
		return ""
	}
	return fmt.Sprintf("perch_cluster:%s\r\nperch_cluster_id:%x\r\nperch_era:%x\r\n", id.Name, id.Cluster, uint64(id.Era))
}

// RecoverAt begins a new era at the first command that ends in a word, and breaks the connection of each such command.
func (c *Cluster) RecoverAt(word string) {
	old := c.Log.Load()
	for _, n := range c.Nodes {
		n.SetHook(func(args []string, run func() string) string {
			if args[len(args)-1] == word {
				c.Log.Store(&logid.ID{Name: old.Name, Cluster: old.Cluster, Era: old.Era + 1})
				return HangUp
			}
			return run()
		})
	}
}

// RecoverAfter begins a new era once the first command of a name has run. That command's reply is lost.
func (c *Cluster) RecoverAfter(name string) {
	old := c.Log.Load()
	next := &logid.ID{Name: old.Name, Cluster: old.Cluster, Era: old.Era + 1}
	for _, n := range c.Nodes {
		n.SetHook(func(args []string, run func() string) string {
			reply := run()
			if args[0] == name && c.Log.CompareAndSwap(old, next) {
				return HangUp
			}
			return reply
		})
	}
}
