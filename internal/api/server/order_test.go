package server

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A write is one that another node took, on its way through this node's log.
type write struct {
	node *node
	key  string
	slot wire.Slot
}

func (n *node) receiveWrite(key string, stamp gate.Stamp) write {
	n.marked++
	n.gate.Mark(n.marked, [][]byte{[]byte(key)}, stamp)
	return write{n, key, n.marked}
}

func (w write) carryOut(value string) {
	w.node.gate.Start(w.slot)
	w.node.set(w.key, value)
	w.node.gate.Finish(w.slot)
}

// set changes the data behind the gate's back.
func (n *node) set(key, value string) {
	command, err := kv.Encode([][]byte{[]byte("SET"), []byte(key), []byte(value)}, 0, wire.Time{})
	check(n.t, err)
	n.carryOut(call{command: command, done: func([]byte, error) {}})
}

// While the first read waits for the disk, the stop time of a write to both keys passes, and the write
// comes as far as that read's key. If that read showed it, the second could not go by the packet's time.
func TestReadsOfOnePacketTakeEffectInOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		stop := wire.Time{Mono: time.Millisecond, Wall: time.Millisecond}
		n.gate.Mark(1, [][]byte{[]byte("cold-second"), []byte("first")}, gate.Stamp{From: stop})
		c := n.dial()
		resume := n.stopDisk(func() { c.send("GET cold-second; GET first") })
		n.mono.Store(int64(stop.Mono))
		n.gate.Start(1)
		n.set("cold-second", "new")
		resume()
		c.sync()
		n.set("first", "new")
		n.gate.Finish(1)
		c.expect("new", "new")
	})
}

func TestQueuedReadsTakeEffectInOrder(t *testing.T) { // R20
	start := func(t *testing.T, pipeline string) (*node, *client, write) {
		n := startNode(t, Options{})
		held := n.receiveWrite("a", gate.Stamp{})
		c := n.dial().send(pipeline)
		c.sync()
		return n, c, held
	}
	t.Run("a later write is passed", func(t *testing.T) {
		n, c, held := start(t, "GET a; PING; GET b")
		n.receiveWrite("b", gate.Stamp{})
		held.carryOut("new")
		c.expect("new", "+PONG", "$-1")
	})
	t.Run("an earlier one is not", func(t *testing.T) {
		n, c, held := start(t, "GET a")
		earlier := n.receiveWrite("b", gate.Stamp{})
		c.send("GET b").sync()
		held.carryOut("new")
		c.expect("new")
		c.sync()
		earlier.carryOut("new")
		c.expect("new")
	})
	t.Run("nor one that may come before the connection's own write", func(t *testing.T) {
		n, c, held := start(t, "GET a; SET c 1; GET b")
		later := n.receiveWrite("b", gate.Stamp{})
		held.carryOut("new")
		c.expect("new", "+OK")
		c.sync()
		later.carryOut("new")
		c.expect("new")
	})
}

func TestARefusedWriteTakesItsPipelineWithIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
	})
}

// An application may send a whole pipeline again if its first reply is TRYAGAIN. The long one takes many packets.
func TestGoRedisAppliesNoPipelinedWriteTwice(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, length := range []int64{2, 5000} {
			var refusals atomic.Int32
			n := startNode(t, Options{Full: func(admission.User) bool { return refusals.Add(-1) == 0 }})
			c := bubble.Redis(t, &redis.Options{Addr: n.address, ReadTimeout: patience})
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
	})
}
