package server

import (
	"net/netip"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// At the second address, the user game has the label that the default user has at the first.
const homeAddress, forgedAddress = "10.0.0.1", "5258:e1d1:7e1f:e3a3:7d01:812c:f721:ad1c"

func TestAForgedLabelConcernsNoOtherUser(t *testing.T) {
	for level, forgersReplies := range map[wire.Level][2]string{
		version.OwnedWatches - 1: {"-NOLEASE ...", "-TRYAGAIN ..."},
		version.OwnedWatches:     {"+OK", "[:1]"},
	} {
		bubble.Test(t, func(t *testing.T) {
			n := startReloadable(t, Options{})
			n.raiseTo(level)
			label := func(user, address string) kv.Label {
				return n.machine.Label(kv.OwnerNamed(user), netip.MustParseAddr(address))
			}
			if label("default", homeAddress) != label("game", forgedAddress) {
				t.Fatal("the labels no longer collide: make a new pair")
			}
			from := func(user, address string) *client {
				c := n.as(user)
				c.send("CLIENT STRICT; CLIENT FOR "+address+" 0").expect("+OK", "+OK")
				return c
			}
			watcher := from("default", homeAddress)
			watcher.send("WATCH a").expect("+OK")
			check(t, watcher.Close())
			n.as("game").send("SET a 0").expect("+OK")
			time.Sleep(time.Second)

			from("game", forgedAddress).send("WATCH b").expect(forgersReplies[0])
			from("game", forgedAddress).send("MULTI; INCR a; EXEC").expect("+OK", "+QUEUED", forgersReplies[1])
			from("game", "2001:db8::1").send("WATCH a; MULTI; INCR b; EXEC").expect("+OK", "+OK", "+QUEUED", "[:1]")
			from("default", homeAddress).send("MULTI; INCR b; EXEC").expect("+OK", "+QUEUED", "-EXECABORT ...")
		})
	}
}
