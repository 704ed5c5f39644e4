package server

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/sublease"
	levels "github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func (n *node) raiseToMended() *node { return n.raiseTo(levels.Mended) }

func (n *node) raiseTo(level wire.Level) *node {
	n.carryOut(call{command: n.machine.LevelCommand(level), done: func([]byte, error) {}})
	return n
}

func TestAScanShowsNoOverdueKey(t *testing.T) {
	for line, want := range map[string]string{"KEYS *": "[b]", "SCAN 0": "[0 [b]]"} {
		n := startNode(t, Options{}).raiseToMended()
		n.wall.Store(int64(time.Second))
		c := n.dial()
		c.send("SET a 1 PX 100; SET b 1 PX 2000").expect("+OK", "+OK")
		n.wall.Add(int64(time.Second))
		c.send(line).expect(want)
	}
}

func TestAScanLeavesOutNoKeyThatTheLogRefusesToEnd(t *testing.T) {
	n, c := startWithDueKey(t)
	n.wall.Add(int64(time.Second))
	c.send("KEYS *")
	for {
		call := n.nextCall()
		if bytes.Contains(call.command, []byte("k")) {
			call.done([]byte("-NOLEASE too few of the voters' clocks are seen to agree to tell whether a key has expired\r\n"), nil)
			break
		}
		n.carryOut(call)
	}
	c.expect("-NOLEASE the voters' clocks...")
}

func TestAKeyIsNotLentBeyondItsDeadline(t *testing.T) {
	n := startNode(t, Options{}).lends()
	n.wall.Store(int64(time.Second))
	c := n.dial()
	c.send("SET brief 1 PX 10; SET long 2 PX 500").expect("+OK", "+OK")
	start := c.renew(sublease.Position{}).Next
	c.send("LEND GET brief; LEND GET long").expect("1", withLoan(start, "2"))
	for _, step := range []struct{ at, tags int }{{400, 0}, {470, 1}} {
		n.mono.Store(int64(step.at) * int64(time.Millisecond))
		if g := c.renew(start); len(g.Tags) != step.tags {
			t.Errorf("after %d ms: %+v", step.at, g)
		}
	}
}

func TestAnEntryKeepsTheNameOfAUserWhoIsRemoved(t *testing.T) {
	n := startReloadable(t, Options{})
	n.raiseToMended()
	n.as("game").send("SET a 1").expect("+OK")
	root := n.as(n.root.Name)
	n.reload(n.root)
	if entry := root.send("XRANGE perch:log - +").reply(); !strings.Contains(entry, "user game") {
		t.Errorf("the entry is %q", entry)
	}
	if name, _ := kv.NewMachine(n.state.Clone()).UserName(kv.OwnerNamed("game").User()); name != "game" {
		t.Errorf("after a restart, the name is %q", name)
	}
}

func TestASourceThatIsTooLongSpoilsItsTransaction(t *testing.T) {
	c := startNode(t, Options{}).dial()
	c.send("MULTI; SET a 1; EVAL "+strings.Repeat("f()", 20_000)+" 0; EXEC; GET a").
		expect("+OK", "+QUEUED", "-ERR Error compiling...", "-EXECABORT...", "$-1")
}
