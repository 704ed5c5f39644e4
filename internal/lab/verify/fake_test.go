package verify

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/config"
)

type bug string

const (
	staleReads    bug = "one node reads the first value that it saw"
	lostWrites    bug = "some writes are acknowledged and dropped"
	ignoredTokens bug = "ONCE is ignored"
	forkedLog     bug = "one node has other hashes"
	gappedLog     bug = "one node skips an entry"
	shortLog      bug = "one node's log ends early"
	phantomKeys   bug = "listings have a key that nobody wrote"
	neverReady    bug = "the cluster does not recover"
	noTags        bug = "replies carry no tag"
	passedRefusal bug = "a write goes ahead behind a refused one"
	lateCopies    bug = "a node that wakes runs the ONCE writes that it was sent, though they have run"
)

// fake is three nodes in front of one store. A node that is down, or cut off,
// refuses reads and leaves writes in doubt.
type fake struct {
	bug   bug
	nodes []config.Node
	dir   string

	mu      sync.Mutex
	store   history.Store
	log     []history.Entry
	replies map[string]string // by token, and by key for staleReads
	writes  int
	kept    [][]string // for lateCopies
	down    map[string]bool
	cut     map[string]bool

	struck atomic.Bool // see awaitRareBug
}

// awaitRareBug waits until a bug that only sessions can meet has struck. Unlike the other clients, they
// send less on a starved machine.
func (f *fake) awaitRareBug() {
	if f.bug == passedRefusal || f.bug == phantomKeys {
		waitUntil(f.struck.Load)
	}
}

// waitUntil gives up after a minute, and the test then fails on its report.
func waitUntil(holds func() bool) {
	for end := time.Now().Add(time.Minute); !holds() && time.Now().Before(end); {
		time.Sleep(10 * time.Millisecond)
	}
}

func startFake(t *testing.T, bug bug) *fake {
	f := &fake{bug: bug, dir: t.TempDir(), store: history.Store{}, replies: map[string]string{}, down: map[string]bool{}, cut: map[string]bool{}}
	for _, name := range []string{"a", "b", "c"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		// A node is named as its region, so that either is a target.
		f.nodes = append(f.nodes, config.Node{Name: name, Region: name, Client: listener.Addr().String(), Voter: true})
		if err := f.Restart(name); err != nil {
			t.Fatal(err)
		}
		go func() {
			for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
				go f.serve(name, c)
			}
		}()
	}
	return f
}

func bulk(s string) string { return fmt.Sprintf("$%d\r\n%s\r\n", len(s), s) }

func array(items ...string) string {
	return fmt.Sprintf("*%d\r\n%s", len(items), strings.Join(items, ""))
}

func bulks(texts ...string) string {
	items := make([]string, len(texts))
	for i, text := range texts {
		items[i] = bulk(text)
	}
	return array(items...)
}

func (f *fake) serve(node string, c net.Conn) {
	defer func() { _ = c.Close() }()
	in := bufio.NewReader(c)
	refusing := false // the rest of a packet
	for {
		refusing = refusing && in.Buffered() > 0
		request, err := readReply(in)
		if err != nil {
			return
		}
		args := request.texts()
		refusing = refusing || f.doubtsTime(args)
		passes := refusing && f.bug == passedRefusal && !f.doubtsTime(args)
		if passes && !isRead(history.Op{Args: args}) {
			f.struck.Store(true)
		}
		var answer string
		if refusing && !passes {
			answer = "-TRYAGAIN\r\n"
		} else if args[0] != "TAGGED" {
			answer = f.do(node, args)
		} else if answer = f.do(node, args[2:]); f.bug != noTags {
			answer = array(bulk(args[1]), answer)
		}
		if _, err := c.Write([]byte(answer)); err != nil {
			return
		}
	}
}

// doubtsTime picks a tenth of the writes that set a lifetime. The bug that needs a refusal gets them
// all, since a starved run may send too few for a tenth to be any.
func (f *fake) doubtsTime(args []string) bool {
	if args[len(args)-1] != farLifetime {
		return false
	}
	return f.bug == passedRefusal || strings.HasSuffix(args[2], "7")
}

func (f *fake) do(node string, args []string) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	read, healthy := isRead(history.Op{Args: args}), !f.down[node] && !f.down["all"] && !f.cut[node]
	switch {
	case args[0] == "INFO":
		return bulk(fmt.Sprintf("perch_position:%d\r\n", len(f.log)))
	case args[0] == "TIME":
		return bulks("0", "0")
	case slices.Contains(args, ballast):
		return ":1\r\n"
	case !healthy && (read || args[0] == "XRANGE"):
		return "-NOLEASE\r\n"
	case args[0] == "XRANGE":
		return f.xrange(node, args)
	case history.IsListing(args):
		return f.list(args)
	case read:
		answer, _ := f.store.Do(args)
		if key := strings.Join(args, " "); f.bug == staleReads && node == "c" {
			if f.replies[key] == "" {
				f.replies[key] = answer
			}
			return f.replies[key]
		}
		return answer
	}
	f.writes++
	switch {
	case f.bug == lostWrites && args[0] == "MSET":
		return "+OK\r\n"
	case healthy:
		return f.write(args)
	case f.bug == lateCopies && args[0] == "ONCE":
		f.kept = append(f.kept, args)
	case f.writes%2 == 0:
		f.write(args)
	}
	return "-UNKNOWN\r\n"
}

func (f *fake) list(args []string) string {
	prefix := ""
	if args[0] != "DBSIZE" {
		prefix = strings.TrimSuffix(args[len(args)-1], "*")
	}
	var keys []string
	for key, value := range f.store {
		if strings.HasPrefix(key, prefix) && value != "$-1\r\n" {
			keys = append(keys, key)
		}
	}
	if f.bug == phantomKeys {
		keys = append(keys, prefix+"phantom")
		f.struck.Store(true)
	}
	switch args[0] {
	case "DBSIZE":
		return fmt.Sprintf(":%d\r\n", len(keys))
	case "SCAN":
		return array(bulk("0"), bulks(keys...))
	}
	return bulks(keys...)
}

func (f *fake) write(args []string) string {
	token := ""
	if args[0] == "ONCE" {
		token, args = args[1], args[2:]
		if answer, ok := f.replies[token]; ok && f.bug != ignoredTokens {
			return answer
		}
	}
	f.log = append(f.log, history.Entry{Position: uint64(len(f.log) + 1), Hash: fmt.Sprint(len(f.log)), Args: args, Token: token})
	answer, _ := f.store.Do(args)
	if _, ok := f.replies[token]; !ok || token == "" {
		f.replies[token] = answer
	}
	return f.replies[token]
}

func (f *fake) xrange(node string, args []string) string {
	from, _ := strconv.Atoi(args[2])
	count, _ := strconv.Atoi(args[5])
	var items []string
	for _, e := range f.log[max(0, from-1):] {
		is := func(b bug) bool { return f.bug == b && node == "c" }
		if len(items) == count || is(gappedLog) && e.Position == 5 || is(shortLog) && e.Position > 5 {
			continue
		}
		if is(forkedLog) && e.Position > 5 {
			e.Hash += "f"
		}
		fields := []string{"command", bulks(e.Args...), "hash", e.Hash}
		if e.Token != "" {
			fields = append(fields, "token", e.Token)
		}
		items = append(items, array(bulk(fmt.Sprint(e.Position, "-0")), bulks(fields...)))
	}
	return array(items...)
}

func (f *fake) set(states map[string]bool, target string, value bool) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	states[target] = value
	return nil
}

func (f *fake) Leader() (string, error)    { return "a", nil }
func (f *fake) DataDir(node string) string { return filepath.Join(f.dir, node) }

// Pause lasts at least until lateCopies has a write to run twice, however few a starved machine sends.
func (f *fake) Pause(target string) error {
	err := f.set(f.down, target, true)
	if f.bug == lateCopies {
		waitUntil(f.keepsACopyThatRan)
	}
	return err
}

func (f *fake) keepsACopyThatRan() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.kept, func(args []string) bool { return f.replies[args[1]] != "" })
}

func (f *fake) Resume(target string) error                          { return f.set(f.down, target, false) }
func (f *fake) Kill(target string) error                            { return f.Pause(target) }
func (f *fake) Terminate(target string) error                       { return f.Pause(target) }
func (f *fake) FailSync(target string) error                        { return f.Pause(target) }
func (f *fake) Cut(target string) error                             { return f.set(f.cut, target, true) }
func (f *fake) Deafen(target string) error                          { return f.Cut(target) }
func (f *fake) Reshare(string, share.Share) error                   { return nil }
func (f *fake) Rename(string) error                                 { return nil }
func (f *fake) MemberName(node string) string                       { return node }
func (f *fake) CutLink(_, _ string) error                           { return nil }
func (f *fake) Delay(string, time.Duration) error                   { return nil }
func (f *fake) LoseBursts(string, float64) error                    { return nil }
func (f *fake) Blackout(string, time.Duration, time.Duration) error { return nil }
func (f *fake) Reorder(string, float64, time.Duration) error        { return nil }
func (f *fake) Duplicate(string, float64) error                     { return nil }
func (f *fake) BlockUDP(string) error                               { return nil }
func (f *fake) LowerMTU(string, int, bool) error                    { return nil }
func (f *fake) Lose(string, float64) error                          { return nil }
func (f *fake) SlowSync(string, time.Duration) error                { return nil }
func (f *fake) Stutter(string, time.Duration, time.Duration) error  { return nil }

func (f *fake) Restart(target string) error {
	if err := os.MkdirAll(f.DataDir(target), 0o755); err != nil {
		return err
	}
	if err := appendFile(filepath.Join(f.DataDir(target), "wal"), []byte("started\n")); err != nil {
		return err
	}
	return f.Resume(target)
}

func (f *fake) Heal() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	clear(f.cut)
	for _, args := range f.kept {
		delete(f.replies, args[1])
		f.write(args)
	}
	f.kept = nil
	return nil
}

// WaitSound also catches a fault that was never ended.
func (f *fake) WaitSound(context.Context) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, target := range []string{"a", "b", "c", "all"} {
		if f.down[target] || f.cut[target] || f.bug == neverReady {
			return fmt.Errorf("%s is not ready", target)
		}
	}
	return nil
}
