package server

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
)

func (n *node) tracker(options string) *client {
	c := n.dial()
	c.send("HELLO 3; CLIENT TRACKING ON"+options).expect("%[server ...", "+OK")
	return c
}

// await skips pushes until it meets the given one.
func (c *client) await(push string) {
	c.t.Helper()
	for got := c.reply(); got != push; got = c.reply() {
		if got[0] != '>' {
			c.t.Fatalf("got %q, want %q", got, push)
		}
	}
}

func TestAnInvalidationThatPassesAReplyIsRepeatedBehindIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for write, invalidation := range map[string]string{"SET k new": ">[invalidate [k]]", "FLUSHALL": ">[invalidate _]"} {
			n := startNode(t, Options{})
			writer, c := n.dial(), n.tracker("")
			writer.send("SET k old").expect("+OK")
			n.gate.Close()
			n.manual.Store(true)
			c.send("GET k")
			read := n.nextCall()
			for ; !read.read; read = n.nextCall() { // a barrier of the vigil
				n.carryOut(read)
			}
			n.manual.Store(false)
			writer.send(write).expect("+OK")
			c.await(invalidation)
			read.done([]byte("$3\r\nold\r\n"), nil)
			c.await("old")
			c.send("SET other 1; PING") // These replies come after anything that is queued by now.
			for push := c.reply(); push != ">[invalidate [k]]"; push = c.reply() {
				if push == "+PONG" {
					t.Fatalf("after %s, the old value stays cached", write)
				}
			}
		}
	})
}

func TestAReadThatWaitsItsTurnStaysTracked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		c := n.tracker(" OPTIN")
		c.send("SET k 1; CLIENT CACHING YES; GET k; SET other 1")
		c.await("+OK")
		c.await("+OK")
		c.await("1")
		n.dial().send("SET k 2").expect("+OK")
		for reply := c.reply(); reply != ">[invalidate [k]]"; reply = c.reply() {
			if reply != "+OK" {
				t.Fatal(reply)
			}
		}
	})
}

func TestNoLoopSparesOnlyTheWriter(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, mode := range []string{"", " BCAST"} {
			n := startNode(t, Options{})
			writer, other := n.tracker(mode+" NOLOOP"), n.tracker(mode+" NOLOOP")
			writer.send("MGET a b").expect("[_ _]")
			other.send("GET a").expect("_")
			writer.send("SET a 1").expect("+OK")
			other.expect(">[invalidate [a]]")
			other.send("SET b 1; SET a 2").expect("+OK", "+OK")
			writer.expect(">[invalidate [b]]", ">[invalidate [a]]")
		}
	})
}

func TestTrackedKeysAreBounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{MaxBuffered: 1 << 20})
		c := n.tracker("")
		const keys = 4000
		long, invalidated := strings.Repeat("k", 4000), 0
		count := func(until string) {
			for c.reply() != until {
				invalidated++
			}
		}
		for i := range keys {
			c.send(fmt.Sprint("GET ", long, i))
			count("_")
		}
		kept := n.hub.TrackedKeys()
		n.dial().send("FLUSHALL").expect("+OK")
		count(">[invalidate _]")
		if kept*len(long) > minNotifyMemory/4 || kept+invalidated != keys {
			t.Errorf("of %d keys, %d were kept and %d invalidated", keys, kept, invalidated)
		}
		c.send("GET k; QUIT").expect("_", "+OK", "EOF")
		n.eventually("writes pay nothing for tracking", func() bool { return !n.machine.Notices().WantsChanges() })
	})
}

func TestASlowSubscriberIsClosedAndHoldsUpNobody(t *testing.T) {
	n := startNode(t, Options{MaxBuffered: 8 << 20})
	slow, quick, publisher := n.dial(), n.dial(), n.dial()
	slow.send("SUBSCRIBE c").expect("[subscribe c :1]")
	quick.send("SUBSCRIBE c").expect("[subscribe c :1]")
	payload := strings.Repeat("x", 256<<10)
	for sent := 0; n.hub.Subscriptions() == 2; sent += len(payload) {
		if sent > 1<<30 {
			t.Fatal("the slow subscriber is still there")
		}
		publisher.send("PUBLISH c " + payload).expect(":...")
		quick.expect("[message c " + payload + "]")
	}
	if _, err := io.Copy(io.Discard, slow); err != nil && !strings.Contains(err.Error(), "reset") {
		t.Fatal(err)
	}
	publisher.send("PUBLISH c last").expect(":1")
	quick.expect("[message c last]")
}

func TestASnapshotClosesSubscribersAndEmptiesCaches(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		subscriber, tracker := n.dial(), n.tracker("")
		subscriber.send("SUBSCRIBE c").expect("[subscribe c :1]")
		tracker.send("GET cached").expect("_")
		n.mu.Lock()
		n.machine.Reload()
		n.mu.Unlock()
		subscriber.expect("EOF")
		tracker.expect(">[invalidate [cached]]")
		tracker.send("PING").expect("+PONG")
	})
}

func TestANodeThatIsCutOffSaysSo(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		subscriber, tracker := n.dial(), n.tracker("")
		subscriber.send("SUBSCRIBE c").expect("[subscribe c :1]")
		tracker.send("GET cached").expect("_")
		n.manual.Store(true)
		go func() {
			for {
				select {
				case barrier := <-n.calls:
					n.mono.Add(int64(outOfTouch))
					barrier.done(nil, machine.ErrTryAgain)
				case <-t.Context().Done():
					return
				}
			}
		}()
		n.dial().send("SUBSCRIBE c").expect("-NOLEASE ...", "EOF")
		tracker.expect(">[invalidate [cached]]")
		subscriber.expect("EOF")
	})
}

func TestTheEndOfEitherSideOfARedirectIsAnnounced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		target := n.dial()
		id := target.send("CLIENT ID").reply()[1:]
		target.send("SUBSCRIBE __redis__:invalidate").expect("[subscribe ...")
		first, second := n.tracker(" REDIRECT "+id), n.tracker(" REDIRECT "+id)
		first.send("QUIT").expect("+OK", "EOF")
		target.expect("[message __redis__:invalidate $-1]")
		target.send("QUIT").expect("+OK", "EOF")
		second.send("GET k").expect("_")
		n.dial().send("SET k 1").expect("+OK")
		second.expect(">[tracking-redir-broken :" + id + "]")
	})
}

func TestRightsCoverChannels(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startGuarded(t)
		admin, game := n.as("default"), n.as("game")
		for _, command := range []string{
			"SUBSCRIBE ban:1 secret", "SSUBSCRIBE secret", "PSUBSCRIBE *", "PSUBSCRIBE ban?*", "SUBSCRIBE __keyspace@0__:secret",
			"PUBLISH ban:1 x", "PUBLISH __keyspace@0__:ent:1 del", "PUBSUB NUMSUB secret", "CONFIG SET notify-keyspace-events KEA",
			"EVAL redis.pcall('PUBLISH','ban:1','x') 0",
		} {
			game.send(command).expect("-NOPERM ...")
		}
		game.send("PING; EVAL return(redis.call('PUBLISH','ent:1','x')) 0").expect("+PONG", ":0")
		id := admin.send("CLIENT ID").reply()[1:]
		game.send("CLIENT TRACKING ON REDIRECT " + id).expect("-ERR The client ID...")
		n.as("default").send("SUBSCRIBE __keyspace@0__:secret ban:2").expect("[subscribe ...", "[subscribe ...")
		game.send("PUBSUB CHANNELS").expect("[ban:2]")

		admin.send("CONFIG SET notify-keyspace-events KEA").expect("+OK")
		game.send("HELLO 3; PSUBSCRIBE __key*; CLIENT TRACKING ON BCAST").expect("%[server ...", ">[psubscribe ...", "+OK")
		admin.send("PUBLISH __keys x; MSET secret 1 ban:1 1").expect(":...", "+OK")
		game.expect(">[invalidate [ban:1]]", ">[pmessage __key* __keyspace@0__:ban:1 set]", ">[pmessage __key* __keyevent@0__:set ban:1]")

		edge := n.as("game")
		edge.send("CLIENT LISTEN ADD 4 secret ban:1").expect("[4 ...")
		admin.send("DEL secret ban:1").expect(":2")
		edge.expect("[1 0 0  ban:1 ]")
	})
}

func TestAListenerEndsWithItsUser(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startGuarded(t).as("default")
		c.send("HELLO 3; SUBSCRIBE secret; AUTH default "+password+"; PING").expect("%[server ...", ">[subscribe ...", "+OK", "+PONG")
		c.send("RESET; AUTH game "+password+"; SUBSCRIBE secret").expect("+RESET", "+OK", "-NOPERM ...")
		c.send("HELLO 3; SUBSCRIBE ban:1; AUTH auditor "+password).expect("%[server ...", ">[subscribe ...", "+OK", "EOF")
	})
}

func TestCostlyPatternsStillMatchRightly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		c, stem, channel := n.dial(), "*"+strings.Repeat("a", 200), strings.Repeat("a", 4000)+"b"
		c.send("PSUBSCRIBE "+stem+"b "+stem+"c "+stem+"d end").expect("[psub...", "[psub...", "[psub...", "[psub...")
		n.dial().send("PUBLISH "+channel+" 1; PUBLISH end 2").expect(":...", ":1")
		c.expect("[pmessage "+stem+"b "+channel+" 1]", "[pmessage end end 2]")
	})
}

func TestWhatChangesAConnectionNeedsItsOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startNode(t, Options{}).dial()
		for _, command := range []string{"SUBSCRIBE c", "CLIENT TRACKING ON", "CLIENT LISTEN START 0"} {
			c.send("TAGGED t " + command).expect("[t -ERR this command changes...")
		}
		for _, command := range []string{"SUBSCRIBE c", "CLIENT TRACKING ON", "CONFIG SET notify-keyspace-events KEA"} {
			c.send("MULTI; "+command+"; EXEC").expect("+OK", "-ERR Command not allowed...", "-EXECABORT ...")
		}
	})
}

// Clients look for invalidations just before they use their cache, and Redis has sent them by then.
func TestAWritersOwnInvalidationComesWithItsReply(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startNode(t, Options{}).tracker("")
		for range 500 {
			c.send("GET k").reply()
			c.send("SET k 1; PING").await("+OK")
			c.await("+PONG")
			c.send("PING").expect("+PONG")
		}
	})
}
