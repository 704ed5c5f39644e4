package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
)

func TestWaitsPayForEachDifferentKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{MaxBuffered: 10 << 20})
		var different strings.Builder
		for i := range kv.MaxWrittenKeys {
			fmt.Fprint(&different, " k", i)
		}
		repeated := strings.Repeat(" k0", kv.MaxWrittenKeys)
		first := n.block("BLPOP"+repeated+" 0", 1)
		n.block("BLPOP"+repeated+" 0", 2)
		n.block("BLPOP"+repeated+" 0", 3)
		n.dial().send("AWAITKEYS more" + different.String() + " 0.001").expect("-ERR a wait may name at most 10000 keys...")
		n.dial().send("BLPOP more" + different.String() + " 0").expect("-ERR a write may name at most 10000 keys...")

		wide := n.block("AWAITKEYS"+different.String()+" 0", 4)
		n.dial().send("AWAITKEYS" + different.String() + " 0.001").expect("-NOLEASE the command had no effect: this node has no memory to spare for a wait...")
		n.dial().send("BLPOP" + different.String() + " 0.1").expect("-TRYAGAIN the command had no effect: this node has no memory to spare for a wait...")
		n.dial().send("BLPOP" + repeated + " 0.1").expect("*-1")
		n.dial().send("BLPOP k1 0.001; RPUSH k0 a; RPUSH k9 b").expect("*-1", ":1", ":1")
		first.expect("[k0 a]")
		wide.expect(":1")
		n.dial().send("BLPOP" + different.String() + " 0").expect("[k9 b]")
	})
}

// An edge sends all its clients' waits on one connection.
func TestOneConnectionCarriesManyWaitsOnTheSameKeys(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const clients, lists = 1000, 100
		n := startNode(t, Options{MaxBuffered: 24 << 20})
		var keys, rounds strings.Builder
		for i := range lists {
			fmt.Fprint(&keys, " q", i)
		}
		for i := range clients {
			fmt.Fprintf(&rounds, "TAGGED t AWAITKEYS%s 0:1:false:%d; ", &keys, i)
		}
		n.block(rounds.String()+"PING", clients).expect("+PONG")
	})
}

func TestAConnectionThatDiesLeavesNoWaiter(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		c := n.block("BLPOP jobs 0", 1)
		n.manual.Store(true)
		n.machine.Waiters().Note([]byte("jobs"), blocking.List, 1)
		defer n.nextCall().done(nil, machine.ErrTryAgain) // Its attempt outlasts the connection.
		n.connections(everyClient)[0].abandon()           // as when a reply cannot be sent
		check(t, c.Close())
		n.eventually("all have left", func() bool { return n.machine.Waiters().IsEmpty() && n.Stats().Buffered == 0 })
	})
}
