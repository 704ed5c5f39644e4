package notify

import (
	"bytes"
	"testing"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
)

// A client drains its session only when a test says so. It counts the calls of its source's Add.
type client struct {
	*Listener
	hub  *Hub
	adds int
	out  []byte

	afterChange func() // runs once the source has added or removed names
}

func newSession() (*Session, *client) {
	c := &client{hub: NewHub(kv.NewMachine(kvtest.NewState()), 1<<20, func(*Hub) {})}
	return NewCourier(1<<20).Open(c, 1, ""), c
}

func (*client) Deliver()              {}
func (*client) Drop(string)           {}
func (*client) Version() resp.Version { return resp.V2 }
func (c *client) Send(part []byte)    { c.out = append(c.out, part...) }

func (c *client) OpenSource(sink Sink) Source {
	c.Listener = c.hub.Listen(sink, nil, 1)
	return c
}

func (c *client) Add(kind Kind, names [][]byte) error {
	c.adds++
	defer c.changed()
	return c.Listener.Add(kind, names)
}

func (c *client) Remove(kind Kind, names [][]byte) {
	c.Listener.Remove(kind, names)
	c.changed()
}

func (c *client) changed() {
	if c.afterChange != nil {
		c.afterChange()
	}
}

// run carries out commands that are separated by ";", and ignores any that it does not know.
func (s *Session) run(script string) {
	for line := range bytes.SplitSeq([]byte(script), []byte(";")) {
		args := bytes.Fields(line)
		if len(args) == 0 {
			continue
		}
		s.Arrive(nil, args, false)
		switch verb, subcommand := LookupVerb(args[0]), LookupSubcommand(args); {
		case verb != nil && kv.CheckArity(verb.Name, verb.Arity(), len(args)) == nil:
			_ = s.Run(verb, args[1:])
		case subcommand != nil:
			_, _ = subcommand.Run(s, args)
		case IsRequest(args):
			_ = s.Serve(args)
		default:
			_, _ = ParseFrame(args)
		}
	}
}

func TestAKeyIsTrackedAheadOnlyUntilItIsInvalidated(t *testing.T) {
	s, c := newSession()
	s.run("CLIENT TRACKING ON")
	read := func(key string, wantsToAsk bool) {
		t.Helper()
		keys, before := [][]byte{[]byte(key)}, c.adds
		flight := s.Depart(keys)
		s.TrackAhead(keys, func(f *Forecast) { f.Add(kv.Lookup([]byte("GET")), bytes.Fields([]byte("GET b"))) })
		s.Land(flight)
		if asked := c.adds > before; asked != wantsToAsk {
			t.Errorf("the read of %s asked its source: %v", key, asked)
		}
	}
	read("a", true)
	read("b", false)
	for _, body := range []*Body{NewBody([]byte("b"), nil), nil} {
		s.Push(Push{Type: Invalidation, Body: body})
		s.Drain()
		read("b", true)
		read("b", false)
	}
	s.run("CLIENT TRACKING OFF; CLIENT TRACKING ON")
	read("b", true)
}

// Whatever a client says, it gets whole replies, and leaves nothing behind.
func FuzzSession(f *testing.F) {
	f.Add("SUBSCRIBE a b a; PSUBSCRIBE a* [ \\ *; SSUBSCRIBE a; PUNSUBSCRIBE a* x; UNSUBSCRIBE; CLIENT TRACKING ON REDIRECT 1")
	f.Add("CLIENT TRACKING ON BCAST PREFIX a PREFIX b NOLOOP; CLIENT TRACKINGINFO; CLIENT TRACKING OFF; CLIENT TRACKING ON OPTIN; CLIENT CACHING YES")
	f.Add("CLIENT LISTEN ADD 1 a*; CLIENT LISTEN ADD 4 k; CLIENT LISTEN ADD 3 p; CLIENT LISTEN RESUME 7; CLIENT LISTEN REMOVE 4; CLIENT LISTEN START 0; 0 1 2 p c m")
	f.Fuzz(func(t *testing.T, script string) {
		s, c := newSession()
		s.run(script)
		c.hub.InvalidateAll()
		s.Drain()
		s.Close()
		for len(c.out) > 0 {
			_, c.out = resp.CutReply(c.out)
		}
		h := c.hub
		left := len(h.listeners) + h.trackers + h.interestBytes[nil] + len(h.topics.patterns) + len(h.topics.channels)
		if left+h.TrackedKeys()+h.Subscriptions() != 0 || s.courier.queued.Load() != 0 {
			t.Error("the session has left something behind")
		}
	})
}

func TestAnInvalidationThatPassesAReplyIsRepeatedInEveryMode(t *testing.T) {
	for _, mode := range []string{"", "BCAST", "BCAST PREFIX k"} {
		for _, aside := range []bool{false, true} {
			s, c := newSession()
			s.run("SUBSCRIBE __redis__:invalidate; CLIENT TRACKING ON REDIRECT 1 " + mode)
			get, args := kv.Lookup([]byte("GET")), bytes.Fields([]byte("GET key"))
			keys := s.Arrive(get, args, false)
			if aside {
				keys = s.ArriveAside(get, args)
			}
			flight := s.Depart(keys)
			s.Track(keys)
			s.Push(Push{Type: Invalidation, Body: NewBody(args[1], nil)})
			s.Drain()
			s.Land(flight)
			s.Drain()
			if got := bytes.Count(c.out, args[1]); got != 2 {
				t.Errorf("mode %q: the key was invalidated %d times, want before and after its reply", mode, got)
			}
			if mode != "" && c.hub.TrackedKeys() > 0 {
				t.Errorf("mode %q: the key is tracked besides its prefix", mode)
			}
		}
	}
}
