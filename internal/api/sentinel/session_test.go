package sentinel

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/sys/config"
)

// newSentinel returns one that looks at no cluster, and whose clock stands still.
func newSentinel() *Sentinel {
	s := New(config.Node{}, nil, slog.New(slog.DiscardHandler))
	s.record = stoppedClock{}
	return s
}

type stoppedClock struct{ Record }

func (stoppedClock) Now() time.Duration { return 0 }

// brief shows a reply on one line, without the lengths of its strings.
func brief(reply []byte) string {
	var parts []string
	for part := range strings.SplitSeq(strings.TrimSuffix(string(reply), "\r\n"), "\r\n") {
		if !strings.HasPrefix(part, "$") || part == "$-1" {
			parts = append(parts, part)
		}
	}
	return strings.Join(parts, " ")
}

func expect(t *testing.T, s server.SentinelSession, version resp.Version, command, want string) {
	t.Helper()
	got := brief(s.Answer(nil, version, bytes.Fields([]byte(command))))
	if prefix, open := strings.CutSuffix(want, "..."); got != want && (!open || !strings.HasPrefix(got, prefix)) {
		t.Errorf("%s: got %q, want %q", command, got, want)
	}
}

func TestQuestions(t *testing.T) {
	sentinel := newSentinel()
	s := sentinel.Open()
	expect(t, s, resp.V2, "SENTINEL masters", "-LOADING...")
	sentinel.setDirectory(directoryOf(t, "use-1, usw-1", "use-1", nil))
	for command, want := range map[string]string{
		"SENTINEL get-master-addr-by-name use":  "*2 use-1 6401",
		"SENTINEL get-master-addr-by-name mars": "-ERR No such master...",
		"SENTINEL MASTER use":                   "*22 name use ip use-1 port 6401...",
		"SENTINEL MASTER mars":                  "-ERR No such master...",
		"SENTINEL MASTERS":                      "*1 *22 name use...",
		"SENTINEL SLAVES use":                   "*1 *22 name use-1:6501 ip use-1 port 6501...",
		"SENTINEL SENTINELS use":                "*1 *14 name...",
		"SENTINEL REPLICAS":                     "-ERR wrong number...",
		"SENTINEL":                              "-ERR wrong number...",
		"SENTINEL FAILOVER use":                 "-ERR unknown subcommand...",
		"ROLE":                                  "*2 sentinel *3 euw use usw",
		"PING":                                  "+PONG",
		"GET a":                                 "-ERR unknown command...",
	} {
		expect(t, s, resp.V2, command, want)
	}
	expect(t, s, resp.V3, "SENTINEL MASTER use", "%11 name use...")
}

// received takes messages for as long as the session's bell rings.
func received(s server.SentinelSession, version resp.Version) (text string, complete bool) {
	var out []byte
	for complete = true; complete && len(s.Published()) > 0; {
		<-s.Published()
		out, complete = s.AppendMessages(out, version)
	}
	return brief(out), complete
}

func TestSubscriptions(t *testing.T) {
	sentinel := newSentinel()
	sentinel.events.publish([]event{{channel: wentDown, text: "old"}})
	s := sentinel.Open()
	defer s.Close()
	expect(t, s, resp.V2, "UNSUBSCRIBE", "*3 unsubscribe $-1 :0")
	expect(t, s, resp.V2, "SUBSCRIBE +switch-master other other", "*3 subscribe +switch-master :1 *3 subscribe other :2 *3 subscribe other :2")
	expect(t, s, resp.V3, "PSUBSCRIBE [-+]sdown", ">3 psubscribe [-+]sdown :3")
	expect(t, s, resp.V2, "PING", "*2 pong ")
	sentinel.events.publish([]event{{channel: switchMaster, text: "a"}, {channel: newReplica, text: "b"}, {channel: cameUp, text: "c"}})
	if got, _ := received(s, resp.V3); got != ">3 message +switch-master a >4 pmessage [-+]sdown -sdown c" {
		t.Error(got)
	}
	expect(t, s, resp.V2, "UNSUBSCRIBE", "*3 unsubscribe +switch-master :2 *3 unsubscribe other :1")
}

// rueidis 1.0.80 hangs for good at 18 events in a row, of any regions.
func TestAClientThatResubscribesGetsNoLongRunOfEvents(t *testing.T) {
	sentinel := newSentinel()
	rueidis, other := sentinel.Open(), sentinel.Open()
	defer rueidis.Close()
	defer other.Close()
	expect(t, other, resp.V3, "SUBSCRIBE +slave", ">3 subscribe...")
	for _, events := range []int{16, 16, 40} {
		expect(t, rueidis, resp.V3, "UNSUBSCRIBE +slave", ">3 unsubscribe...")
		expect(t, rueidis, resp.V3, "SUBSCRIBE +slave", ">3 subscribe...")
		sentinel.events.publish(slices.Repeat([]event{{channel: newReplica, text: "a"}}, events))
		if got, goesOn := received(rueidis, resp.V3); strings.Count(got, "message") != 16 || goesOn != (events == 16) {
			t.Errorf("of %d events it got %d, and goes on: %v", events, strings.Count(got, "message"), goesOn)
		}
		if got, goesOn := received(other, resp.V3); strings.Count(got, "message") != events || !goesOn {
			t.Errorf("of %d events, another client got %d", events, strings.Count(got, "message"))
		}
	}
}

func TestASubscriberCostsLittle(t *testing.T) {
	sentinel := newSentinel()
	s := sentinel.Open()
	expect(t, s, resp.V2, "SUBSCRIBE "+strings.Repeat("x", maxChannelSize+1), "-ERR...")
	for i := range maxSubscriptions {
		expect(t, s, resp.V2, fmt.Sprint("SUBSCRIBE ", i), "*3 subscribe...")
	}
	expect(t, s, resp.V2, "PSUBSCRIBE *", "-ERR...")
	for range 2 * keptEvents {
		sentinel.events.publish([]event{{channel: wentDown, text: "a"}})
	}
	if _, complete := received(s, resp.V2); complete || len(sentinel.events.recent) > keptEvents {
		t.Errorf("%d events are kept, and a subscriber that missed some is told that it did not: %v", len(sentinel.events.recent), complete)
	}
	if s.Close(); len(sentinel.events.listeners) > 0 {
		t.Error("a closed session still listens")
	}
}

func TestNodeRedisLearnsOfALostReplicaOnceItsReadsHaveFinished(t *testing.T) {
	for fault, want := range map[string]time.Duration{"stopping": 140*time.Millisecond + settleSlack, "silent=1s": 0} {
		synctest.Test(t, func(t *testing.T) {
			sentinel := newSentinel()
			before := directoryOf(t, "usw-1, euw-1, use-1", "use-1", nil)
			time.Sleep(time.Minute)
			sentinel.setDirectory(directoryOf(t, "usw-1, euw-1, use-1 "+fault, "usw-1", before))
			began := time.Now()
			expect(t, sentinel.Open(), resp.V2, "SENTINEL REPLICAS use", "*1 *22 name usw-1:6501...")
			if waited := time.Since(began); waited > 0 {
				t.Errorf("%s: another client waited %v", fault, waited)
			}
			s := sentinel.Open()
			expect(t, s, resp.V2, "SENTINEL MASTER use", "*22 name use ip usw-1...")
			expect(t, s, resp.V2, "SENTINEL REPLICAS use", "*1 *22 name usw-1:6501...")
			if waited := time.Since(began); waited != want {
				t.Errorf("%s: it waited %v, want %v", fault, waited, want)
			}
		})
	}
}

func TestASentinelThatHasJustStartedLetsReadsFinishToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sentinel := newSentinel()
		sentinel.setDirectory(directoryOf(t, "use-1, usw-1, euw-1", "usw-1", nil))
		began := time.Now()
		s := sentinel.Open()
		expect(t, s, resp.V2, "SENTINEL MASTER use", "*22 name use ip usw-1...")
		expect(t, s, resp.V2, "SENTINEL REPLICAS use", "*1 *22 name use-1:6501...")
		if waited := time.Since(began); waited != 140*time.Millisecond+settleSlack {
			t.Errorf("it waited %v", waited)
		}
	})
}
