package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
)

func TestWaitsPayForEachDifferentKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{MaxBuffered: 8 << 20})
		var different strings.Builder
		for i := range kv.MaxWrittenKeys {
			fmt.Fprint(&different, " k", i)
		}
		repeated := strings.Repeat(" k0", kv.MaxWrittenKeys)
		first := n.block("BLPOP"+repeated+" 0", 1)
		n.block("BLPOP"+repeated+" 0", 2)
		n.dial().send("AWAITKEYS more" + different.String() + " 0.001").expect("-ERR a wait may name at most 10000 keys...")
		n.dial().send("BLPOP more" + different.String() + " 0").expect("-ERR a write may name at most 10000 keys...")

		wide := n.block("AWAITKEYS"+different.String()+" 0", 3)
		n.dial().send("AWAITKEYS" + different.String() + " 0.001").expect("-NOLEASE the command had no effect: this node has no memory to spare for a wait...")
		n.dial().send("BLPOP" + different.String() + " 0.001").expect("-TRYAGAIN the command had no effect: this node has no memory to spare for a wait...")
		n.dial().send("BLPOP k1 0.001; RPUSH k0 a; RPUSH k9 b").expect("*-1", ":1", ":1")
		first.expect("[k0 a]")
		wide.expect(":1")
		n.dial().send("BLPOP" + different.String() + " 0").expect("[k9 b]")
	})
}
