package compat

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
)

// These tests compare notifications with Valkey's. Perch sends a push a moment after the reply to the write that
// caused it. So they compare all that a connection gets before a marker, which is the last thing to be pushed.

// until returns the replies and pushes before the first that has a text in it.
func (s session) until(marker string) (before []reply) {
	s.t.Helper()
	check(s.t, s.SetDeadline(time.Now().Add(patience)))
	for {
		r, err := readReply(s.in)
		if err != nil {
			s.t.Fatalf("waiting for %q after %.2000q: %v", marker, before, err)
		}
		if strings.Contains(r.String(), marker) {
			return before
		}
		before = append(before, r)
	}
}

func spell(replies []reply) (lines []string) {
	for _, r := range replies {
		lines = append(lines, r.String())
	}
	return lines
}

// hear compares what comes before a marker, and returns how much that was.
func (p pair) hear(cause any, marker string, spell func([]reply) []string) int {
	p.perch.t.Helper()
	got, want := spell(p.perch.until(marker)), spell(p.redis.until(marker))
	if !slices.Equal(got, want) {
		p.perch.t.Errorf("seed %d: after %q\nPerch:  %q\nValkey: %q", *seedFlag, cause, got, want)
	}
	return len(want)
}

// converse is compare for commands that may have any number of replies.
func (p pair) converse(script string) {
	p.perch.t.Helper()
	p.perch.send(script + "; PING over")
	p.redis.send(script + "; PING over")
	p.hear(script, "\r\nover\r\n", spell)
}

func TestSubscriptionsReplyAsInValkey(t *testing.T) {
	inBothVersionsOf(t, tool.Valkey9, func(_ *testing.T, client func() pair, _ *generator) {
		for _, script := range []string{
			"SUBSCRIBE; PSUBSCRIBE; SSUBSCRIBE; UNSUBSCRIBE; PUNSUBSCRIBE; SUNSUBSCRIBE; UNSUBSCRIBE a b; PUBLISH a; SPUBLISH a b c",
			"subscribe a b a; PSUBSCRIBE a* a*; SSUBSCRIBE a c; UNSUBSCRIBE b x b; SUNSUBSCRIBE c; UNSUBSCRIBE; UNSUBSCRIBE; PUNSUBSCRIBE; GET a; SUNSUBSCRIBE; GET a",
			"SUBSCRIBE a; PING; PING x; PING x y; GET a; GET; ECHO x; NOPE; CLIENT GETNAME; CONFIG GET databases; PUBSUB NUMPAT; SET a 1; RESET; PING; DEL a",
			"NOLOOP 1 RESET; NOLOOP 1 GET a; NOLOOP x SET a 1",
			"SET p 1; SUBSCRIBE a; UNSUBSCRIBE; GET p",
			"PUBSUB; PUBSUB NOPE; PUBSUB NUMPAT x; PUBSUB CHANNELS a b; PUBSUB SHARDCHANNELS a b; PUBSUB NUMSUB; PUBSUB SHARDNUMSUB; PUBSUB CHANNELS",

			"CONFIG SET; CONFIG SET a; CONFIG SET nope 1; CONFIG SET notify-keyspace-events Q; CONFIG SET notify-keyspace-events K x",
			"CONFIG SET notify-keyspace-events K notify-keyspace-events E; CONFIG GET notify-keyspace-events",
			"config set NOTIFY-keyspace-events EAK; CONFIG GET notify-keyspace-events",
			"CONFIG SET notify-keyspace-events Endtexzhsl$K; CONFIG GET notify-keyspace-events",

			"CLIENT GETREDIR; CLIENT TRACKINGINFO; CLIENT CACHING YES; CLIENT CACHING; CLIENT TRACKING; CLIENT TRACKING MAYBE; CLIENT GETREDIR x",
			"CLIENT TRACKING ON PREFIX a; CLIENT TRACKING ON BCAST OPTIN; CLIENT TRACKING ON OPTIN OPTOUT; CLIENT TRACKING ON PREFIX; CLIENT TRACKING OFF",
			"CLIENT TRACKING ON REDIRECT x; CLIENT TRACKING ON REDIRECT 99999; CLIENT TRACKING ON REDIRECT 0; CLIENT TRACKING ON BCAST PREFIX a PREFIX ab",
			"CLIENT TRACKING ON; CLIENT TRACKINGINFO; CLIENT GETREDIR; CLIENT CACHING YES; CLIENT CACHING NO; CLIENT CACHING X; CLIENT TRACKING ON BCAST",
			"CLIENT TRACKING ON OPTIN NOLOOP; CLIENT CACHING YES; CLIENT TRACKINGINFO; GET z; CLIENT TRACKINGINFO; CLIENT TRACKING ON OPTOUT",
			"CLIENT TRACKING ON OPTOUT; CLIENT CACHING NO; CLIENT TRACKINGINFO; RESET; CLIENT TRACKINGINFO",
			"CLIENT TRACKING ON BCAST PREFIX b PREFIX a; CLIENT TRACKING ON BCAST PREFIX ab; CLIENT TRACKING ON BCAST PREFIX c; CLIENT TRACKINGINFO",
			"CLIENT TRACKING ON BCAST; CLIENT TRACKINGINFO; CLIENT TRACKING OFF; CLIENT TRACKINGINFO",
		} {
			client().converse(script)
		}
	})
}

func TestMessagesArriveAsInValkey(t *testing.T) {
	inBothVersionsOf(t, tool.Valkey9, func(_ *testing.T, client func() pair, _ *generator) {
		publisher, subscribers := client(), []pair{client(), client()}
		subscribers[0].converse("SUBSCRIBE marker news; PSUBSCRIBE n?w*; SSUBSCRIBE news")
		subscribers[1].converse("SUBSCRIBE marker news; PSUBSCRIBE n?w* *[xy]")
		publisher.converse("PUBSUB CHANNELS n*; PUBSUB NUMSUB news none; PUBSUB NUMPAT; PUBSUB SHARDCHANNELS; PUBSUB SHARDNUMSUB news marker")
		publisher.converse("PUBLISH news 1; PUBLISH now 2; PUBLISH box 3; PUBLISH none 4; SPUBLISH news 5; SPUBLISH now 6")
		publisher.converse("MULTI; PUBLISH news 7; PING; SET a 1; PUBLISH box 8; SPUBLISH news 9; EXEC; MULTI; PUBLISH news 10; DISCARD")
		publisher.converse("WATCH a; MULTI; PUBLISH news 11; EXEC; WATCH a; SET a 2; MULTI; PUBLISH news 12; EXEC")
		publisher.compare(
			[]string{"PUBLISH", "news", strings.Repeat("large", 100_000)},
			[]string{"PUBLISH", "news", ""},
			[]string{"EVAL", "redis.call('publish', 'news', 13) redis.call('spublish', 'news', 14)", "0"},
			[]string{"PUBLISH", "marker", "heard"},
		)
		for _, subscriber := range subscribers {
			subscriber.hear("the messages", "heard", spell)
		}
	})
}

func TestKeyspaceEventsAreValkeys(t *testing.T) {
	inBothVersionsOf(t, tool.Valkey9, func(t *testing.T, client func() pair, g *generator) {
		writer, subscriber := client(), client()
		subscriber.converse("PSUBSCRIBE *; SSUBSCRIBE a")
		heard := 0
		for i := 0; i < *commandsFlag/4 && !t.Failed(); i++ {
			commands := [][]string{g.expand(g.pick(append(shapes, "DELIFEQ key text")))}
			switch {
			case i%100 == 0:
				classes := g.pick([]string{"KEAn", "KEAn", "KEAn", "EA", "Kg$", "Eshx", "A"})
				commands = [][]string{{"FLUSHALL"}, {"CONFIG", "SET", "notify-keyspace-events", classes}}
			case i%10 == 0:
				commands = [][]string{{"MULTI"}, commands[0], g.expand(g.pick(shapes)), g.expand(g.pick(shapes)), {"EXEC"}}
			}
			commands = append(commands, []string{"PUBLISH", "marker", "heard"})
			writer.perch.all(commands...) // Some errors are worded as in Redis 7, with which TestRepliesAreRedis compares them.
			writer.redis.all(commands...)
			heard += subscriber.hear(commands, "heard", spell)
		}
		writer.converse("CONFIG SET notify-keyspace-events KEA; SET brief 1 PX 50")
		subscriber.hear("expiry", "__keyevent@0__:expired", spell)
		t.Logf("%d events were equal", heard)
	})
}

// invalidated returns the keys of some invalidations, sorted. Valkey may put several in one.
func invalidated(pushes []reply) (keys []string) {
	for _, push := range pushes {
		last := len(push.elements) - 1
		start := reply{head: push.head, elements: push.elements[:last]}.String()
		for _, key := range push.elements[last].elements {
			keys = append(keys, start+key.text)
		}
		if list := push.elements[last]; len(list.elements) == 0 {
			keys = append(keys, start+list.head)
		}
	}
	slices.Sort(keys)
	return keys
}

func TestInvalidationsAreValkeys(t *testing.T) {
	inBothVersionsOf(t, tool.Valkey9, func(t *testing.T, client func() pair, _ *generator) {
		writer := client()
		for i, test := range []struct{ options, reads, writes string }{
			{"", "GET a; MGET b c; HGETALL h; SET d 1; GET marker", "SET a 1; SET a 2; DEL b; MSET c 1 d 2; HSET h x 1"},
			{"", "MULTI; GET a; PTTL b; SET c 1; EXEC; MULTI; GET d; DISCARD; GET marker", "SET a 1; SET b 1; SET c 2; SET d 1"},
			{"", "SET a 1; SET b 1; GET a; GET b; GET c; GET marker", "SETNX a 2; RENAME b c"},
			{"", "EVAL_RO return(redis.call('GET',KEYS[1])) 1 a; GET marker", "SET a 1"},
			{"OPTIN", "GET a; CLIENT CACHING YES; GET b; GET c; CLIENT CACHING YES; MULTI; GET d; GET marker; EXEC; GET e", "MSET a 1 b 1 c 1 d 1 e 1"},
			{"OPTOUT", "GET a; CLIENT CACHING NO; GET b; GET c; CLIENT CACHING NO; MULTI; GET d; EXEC; GET marker", "MSET a 1 b 1 c 1 d 1"},
			{"NOLOOP", "MGET a b c marker; SET a 1; MULTI; SET b 1; EXEC", "SET c 1"},
			{"BCAST NOLOOP", "SET a 1; MULTI; SET b 1; EXEC", "SET c 1"},
			{"BCAST", "GET a", "SET a 1; SET b 1; DEL c; DEL a"},
			{"BCAST PREFIX a PREFIX marker", "GET b", "SET a 1; SET ab 1; SET b 1; FLUSHALL"},
		} {
			for _, redirects := range []bool{false, true} {
				writer.converse("FLUSHALL")
				reader, hearer := client(), client()
				if !redirects {
					reader.perch.do("HELLO", "3")
					reader.redis.do("HELLO", "3")
					hearer = reader
				}
				for _, server := range [][2]session{{reader.perch, hearer.perch}, {reader.redis, hearer.redis}} {
					args := strings.Fields("CLIENT TRACKING ON " + test.options)
					if redirects {
						args = append(args, "REDIRECT", server[1].do("CLIENT", "ID").head[1:])
						server[1].do("SUBSCRIBE", "__redis__:invalidate")
					}
					if r := server[0].do(args...); r.failed() {
						t.Fatal(r)
					}
				}
				for _, args := range commandsIn(test.reads) {
					reader.compare(args)
				}
				for _, args := range commandsIn(test.writes + "; SET marker 1") {
					writer.compare(args)
				}
				if hearer.hear(fmt.Sprint(i, test, redirects), "marker", invalidated) == 0 {
					t.Errorf("%v invalidated nothing", test)
				}
				reader.converse("CLIENT TRACKING OFF")
			}
		}
	})
}

func TestAnEdgeKeepsNotificationsToTheirUsersRights(t *testing.T) {
	skipIfShort(t)
	cluster := startSecureCluster(t)
	relayed := cluster.startEdge()
	root, viewer := cluster.connect(relayed), cluster.connect(relayed)
	root.expectAll("AUTH root PASSWORD; CONFIG SET notify-keyspace-events E$", "+OK", "+OK")
	viewer.all(commandsIn("HELLO 3 AUTH viewer PASSWORD")...)
	for _, args := range commandsIn("SUBSCRIBE a secret; PSUBSCRIBE *; PUBLISH a x; PUBSUB NUMSUB secret; CONFIG SET notify-keyspace-events K") {
		if r := viewer.do(args...); !strings.HasPrefix(r.head, "-NOPERM") {
			t.Errorf("%q got %q", args, r)
		}
	}
	viewer.expectAll("SUBSCRIBE __keyevent@0__:set; CLIENT TRACKING ON BCAST", ">3 $9 subscribe $18 __keyevent@0__:set :1", "+OK")
	root.expectAll("SET secret 1; SET a 1", "+OK", "+OK")
	if heard := fmt.Sprint(viewer.until("set\r\n$1\r\na\r\n")); strings.Contains(heard, "secret") || !strings.Contains(heard, "invalidate") {
		t.Errorf("the viewer heard %q", heard)
	}
}
