package server

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A write is one that another node took, on its way through this node's log.
type write struct {
	node *node
	key  string
	mark *gate.Mark
}

func (n *node) receiveWrite(slot wire.Slot, key string, stamp gate.Stamp) write {
	return write{n, key, n.gate.Mark(slot, [][]byte{[]byte(key)}, []uint64{gate.Hash([]byte(key))}, stamp)}
}

func (w write) carryOut(value string) {
	command, err := kv.Encode([][]byte{[]byte("SET"), []byte(w.key), []byte(value)}, 0, wire.Time{})
	check(w.node.t, err)
	w.node.gate.Reveal(w.mark)
	w.node.carryOut(call{command: command, done: func([]byte, error) {}})
	w.node.gate.Unmark(w.mark)
}

// While the first read waits for the disk, the stop time of a write to the second key passes. That write
// may then be acknowledged elsewhere, and be followed by the one that the first read shows.
func TestReadsOfOnePacketTakeEffectInOrder(t *testing.T) {
	n := startNode(t, Options{})
	stop := wire.Time{Mono: time.Millisecond, Wall: time.Millisecond}
	first := n.receiveWrite(1, "first", gate.Stamp{From: stop})
	c := n.dial()
	resume := n.stopDisk(func() { c.send("GET cold-second; GET first") })
	n.mono.Store(int64(stop.Mono))
	n.receiveWrite(2, "cold-second", gate.Stamp{}).carryOut("new")
	resume()
	c.expect("new")
	c.sync()
	first.carryOut("new")
	c.expect("new")
}

func TestQueuedReadsTakeEffectInOrder(t *testing.T) { // R20
	onChain := gate.Stamp{Chain: 1}
	start := func(t *testing.T, pipeline string) (*node, *client, write) {
		n := startNode(t, Options{})
		held := n.receiveWrite(1, "a", onChain)
		c := n.dial().send(pipeline)
		c.sync()
		return n, c, held
	}
	t.Run("a later write on the chain is passed", func(t *testing.T) {
		n, c, held := start(t, "GET a; PING; GET b")
		n.receiveWrite(2, "b", onChain)
		held.carryOut("new")
		c.expect("new", "+PONG", "$-1")
	})
	t.Run("an earlier one is not", func(t *testing.T) {
		n, c, held := start(t, "GET a")
		earlier := n.receiveWrite(2, "b", onChain)
		c.send("GET b").sync()
		held.carryOut("new")
		c.expect("new")
		c.sync()
		earlier.carryOut("new")
		c.expect("new")
	})
	t.Run("nor one that may come before what the held read showed", func(t *testing.T) {
		n, c, held := start(t, "GET a; GET b")
		other := n.receiveWrite(2, "b", gate.Stamp{})
		held.carryOut("new")
		c.expect("new")
		c.sync()
		other.carryOut("new")
		c.expect("new")
	})
	t.Run("or what a queued read showed", func(t *testing.T) {
		n, c, held := start(t, "GET a; GET c; GET b")
		later := n.receiveWrite(2, "b", onChain)
		n.receiveWrite(3, "c", gate.Stamp{}).carryOut("new")
		held.carryOut("new")
		c.expect("new", "new")
		c.sync()
		later.carryOut("new")
		c.expect("new")
	})
	t.Run("or before the connection's own write", func(t *testing.T) {
		n, c, held := start(t, "GET a; SET c 1; GET b")
		later := n.receiveWrite(2, "b", onChain)
		held.carryOut("new")
		c.expect("new", "+OK")
		c.sync()
		later.carryOut("new")
		c.expect("new")
	})
}

func TestARefusedWriteTakesItsPipelineWithIt(t *testing.T) {
	n := startNode(t, Options{MaxBuffered: 100 << 10})
	c := n.dial()
	n.inDoubt.Store(true)
	c.send("INCR before; SET a 1 EX 5; INCR n; GET n; MULTI; INCR n; EXEC")
	c.expect(":1", "-TRYAGAIN ...", "-TRYAGAIN ...", "$-1", "+OK", "+QUEUED", "-TRYAGAIN ...")
	c.send("SET k "+strings.Repeat("v", 200<<10)+"; INCR n").expect("-TRYAGAIN ...", "-TRYAGAIN ...")

	// The second write has left the connection by the time that the first is refused.
	n.manual.Store(true)
	c.send("SET a 1; INCR n")
	first, second := n.nextCall(), n.nextCall()
	first.done(nil, machine.ErrLoading)
	n.carryOut(second)
	c.expect("-TRYAGAIN this node is not ready", "-TRYAGAIN ...")
	n.manual.Store(false)
	c.send("INCR n").expect(":1")
}

// An application may send a whole pipeline again if its first reply is TRYAGAIN. The long one takes many packets.
func TestGoRedisAppliesNoPipelinedWriteTwice(t *testing.T) {
	for _, length := range []int64{2, 5000} {
		var refusals atomic.Int32
		n := startNode(t, Options{Full: func(admission.User) bool { return refusals.Add(-1) == 0 }})
		c := redis.NewClient(&redis.Options{Addr: n.address, ReadTimeout: patience})
		refusals.Store(1)
		send := func() error {
			pipeline := c.Pipeline()
			for range length {
				pipeline.Incr(t.Context(), "coins")
			}
			_, err := pipeline.Exec(t.Context())
			return err
		}
		if err := send(); !redis.HasErrorPrefix(err, "TRYAGAIN") {
			t.Fatalf("the first try ended in %v", err)
		}
		check(t, send())
		if coins, err := c.Get(t.Context(), "coins").Int64(); coins != length {
			t.Errorf("%d increments made %d (error: %v)", length, coins, err)
		}
		check(t, c.Close())
	}
}
