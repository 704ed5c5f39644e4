package server

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/policy/admission"
	levels "github.com/perchdb/perch/internal/protocol/version"
)

func always(level inbox.Level) Options {
	return Options{Inbox: func(admission.User) inbox.Level { return level }}
}

func TestAPipelineStaysInItsSocketWhileWritesQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writes = 2000
		var level atomic.Uint32
		level.Store(uint32(inbox.Shedding))
		n := newNode(t, Options{Inbox: func(admission.User) inbox.Level { return inbox.Level(level.Load()) }})
		defer n.followTime()()
		n.manual.Store(true)
		c := n.dialPipe()
		replies := make(chan []string)
		go func() { replies <- c.exchange(writes, 0, bytes.Repeat(packet("SET k v"), writes)) }()
		time.Sleep(inboxPatience / 2)
		if len(n.calls) == 0 || len(n.calls) > 64 {
			t.Errorf("%d writes were started", len(n.calls))
		}
		level.Store(uint32(inbox.Clear))
		time.Sleep(2 * inboxCheck)
		if len(n.calls) != writes {
			t.Errorf("with room for all, %d writes were started", len(n.calls))
		}
		for range writes {
			n.carryOut(n.nextCall())
		}
		if all := strings.Join(<-replies, ""); strings.Count(all, "+OK") != writes {
			t.Errorf("the replies are %.200q", all)
		}
	})
}

func TestWritesInTheSocketAreAnsweredAsPromisedIfNoneIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writes = 2000
		n := newNode(t, always(inbox.Queueing))
		defer n.followTime()()
		defer n.answerLate(2500*time.Millisecond, []byte("+OK\r\n"), nil)()
		sent := time.Now()
		n.dialPipe().exchange(writes, 0, bytes.Repeat(packet("SET k v"), writes))
		if took := time.Since(sent); took >= promised {
			t.Errorf("the last write was answered after %v", took)
		}
	})
}

func TestOnlyAnOverloadRefusesATaggedWriteOnArrival(t *testing.T) {
	for level, want := range map[inbox.Level]string{inbox.Queueing: "+OK]", inbox.Shedding: "-TRYAGAIN..."} {
		n := startNode(t, always(level))
		n.dial().send("TAGGED 1 SET k v").expect("[1 " + want)
	}
}

func TestATaggedReadPassesASecondsWorthOfWrites(t *testing.T) {
	n := startNode(t, Options{})
	n.manual.Store(true)
	c := n.dial()
	go func() {
		_, _ = c.Write(append(bytes.Repeat(packet("TAGGED 1 SET k v"), 2*maxPending), packet("TAGGED 2 PING")...))
	}()
	c.expect("[2 +PONG]")
}

func TestAnOverloadShedsNoPutBack(t *testing.T) {
	n := startNode(t, always(inbox.Shedding)).raiseTo(levels.PutBack)
	n.dial().send("TAGGED 1 ONCE putback:0000000000000000:x PUTBACK LPUSH jobs x").expect("[1 $-1]") // It has run, and found no such pop.
}

func TestAConnectionKeepsTheLineOfItsFirstLoggedCommand(t *testing.T) {
	for first, isApart := range map[string]bool{"GET k": true, "SET k v": false} {
		c := &conn{}
		for _, text := range []string{first, "SET k v", "GET k"} {
			p := &pending{}
			p.all = bytes.Fields([]byte(text))
			check(t, p.resolve())
			if c.chooseLine(p); (p.Line == inbox.ReadLine(0)) != isApart {
				t.Errorf("after %s, %s waits in line %d", first, text, p.Line)
			}
		}
	}
}
