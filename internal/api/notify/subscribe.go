package notify

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/api/resp"
)

// ErrTagged is the reply to a command under TAGGED that would change what its connection hears.
var ErrTagged = errors.New("ERR this command changes its connection, and so needs its place in the order: send it without TAGGED")

// A Verb is a command of the SUBSCRIBE family.
type Verb struct {
	Name string
	kind Kind
	adds bool
}

// Verbs has them all.
var Verbs = []Verb{
	{"SUBSCRIBE", Channel, true},
	{"PSUBSCRIBE", Pattern, true},
	{"SSUBSCRIBE", Shard, true},
	{"UNSUBSCRIBE", Channel, false},
	{"PUNSUBSCRIBE", Pattern, false},
	{"SUNSUBSCRIBE", Shard, false},
}

// LookupVerb finds a verb by its name in any case, or returns nil.
func LookupVerb(name []byte) *Verb {
	for i := range Verbs {
		if resp.Is(name, Verbs[i].Name) {
			return &Verbs[i]
		}
	}
	return nil
}

// Arity is as in kv.Command.
func (v *Verb) Arity() int {
	if v.adds {
		return -2
	}
	return -1
}

// Run carries out a verb whose turn has come, and sends its confirmations. An error is the only reply.
//
// No message of a subscription comes before the confirmation of its start, or after that of its end.
// Between the two, the client's other messages show no gap in it either.
func (s *Session) Run(v *Verb, names [][]byte) error {
	if len(names) == 0 {
		names = s.namesOf(v.kind)
	}
	counts := s.countsAfterEach(v, names)
	change := s.unsubscribe
	if v.adds {
		change = s.subscribe
	}
	if err := change(v.kind, names); err != nil {
		return err
	}
	version := s.client.Version()
	begin := func() []byte { return resp.AppendBulk(version.AppendPush(s.scratch, 3), strings.ToLower(v.Name)) }
	for i, name := range names {
		s.sendScratch(resp.AppendInt(resp.AppendBulk(begin(), name), counts[i]))
	}
	if len(names) == 0 {
		s.sendScratch(resp.AppendInt(version.AppendNull(begin()), s.count(v.kind)))
	}
	s.scratch = nil // A name may have been large.
	return nil
}

// subscribe also sends all that is queued ahead of the new subscriptions' first message.
func (s *Session) subscribe(kind Kind, names [][]byte) error {
	var added Interests
	for _, name := range names {
		if !s.interests().Has(kind, name) {
			added.Add(kind, string(name))
		}
	}
	if err := s.change(func() error { return s.openSource().Add(kind, names) }); err != nil {
		return err
	}
	s.drain(s.bytesBeforeFirst(added.brought))
	return nil
}

// unsubscribe also sends all that is queued through their last message.
func (s *Session) unsubscribe(kind Kind, names [][]byte) error {
	if len(s.interests()[kind]) == 0 {
		return nil
	}
	err := s.source.CatchUp()
	s.drain(s.backlog()) // No delivery could take the lock meanwhile.
	if err != nil {
		return err
	}
	s.source.Remove(kind, names)
	s.drain(s.bytesThroughLast(func(p Push) bool { return p.Type == Message && !s.interests().brought(p) }))
	return nil
}

// UnsubscribeAll is for RESET. It confirms nothing.
func (s *Session) UnsubscribeAll() error {
	for _, kind := range []Kind{Channel, Pattern, Shard} {
		if err := s.unsubscribe(kind, s.namesOf(kind)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) namesOf(kind Kind) (names [][]byte) {
	for _, name := range slices.Sorted(maps.Keys(s.interests()[kind])) {
		names = append(names, []byte(name))
	}
	return names
}

// count is what a confirmation says. Redis counts channels and patterns together.
func (s *Session) count(kind Kind) int64 {
	in := s.interests()
	if kind == Shard {
		return int64(len(in[Shard]))
	}
	return int64(len(in[Channel]) + len(in[Pattern]))
}

func (s *Session) countsAfterEach(v *Verb, names [][]byte) (counts []int64) {
	count := s.count(v.kind)
	seen := map[string]bool{}
	for _, name := range names {
		switch {
		case seen[string(name)], s.interests().Has(v.kind, name) == v.adds:
		case v.adds:
			count++
		default:
			count--
		}
		seen[string(name)] = true
		counts = append(counts, count)
	}
	return counts
}

func (s *Session) sendMessage(p Push) {
	version := s.client.Version()
	var out []byte
	switch p.Kind {
	case Pattern:
		out = resp.AppendBulk(resp.AppendBulk(version.AppendPush(s.scratch, 4), "pmessage"), p.Pattern)
	case Shard:
		out = resp.AppendBulk(version.AppendPush(s.scratch, 3), "smessage")
	default:
		out = resp.AppendBulk(version.AppendPush(s.scratch, 3), "message")
	}
	s.sendWithPayload(resp.AppendBulk(out, p.Name), p.Payload)
}

// IsConfined reports whether the client is a subscriber in RESP2, which could not tell most replies from messages.
func (s *Session) IsConfined() bool {
	return s.interests().Subscribed() && !s.framed && s.client.Version() == resp.V2
}

// Confine takes a valid command of a client that IsConfined. Unless it returns a reply or an error, the command runs as usual.
func Confine(args [][]byte) (reply []byte, _ error) {
	is := func(name string) bool { return resp.Is(args[0], name) }
	switch {
	case is("PING") && len(args) <= 2:
		return resp.AppendCommand(nil, []byte("pong"), bytes.Join(args[1:], nil)), nil
	case is("PING"), is("QUIT"), is("RESET"), LookupVerb(args[0]) != nil:
		return nil, nil
	}
	name := string(args[0])
	if len(args) > 1 && slices.ContainsFunc([]string{"CLIENT", "COMMAND", "CONFIG", "PUBSUB", "SCRIPT"}, is) {
		name += "|" + string(args[1])
	}
	const text = "ERR Can't execute '%.128s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"
	return nil, fmt.Errorf(text, strings.ToLower(name))
}

// Subscribes reports whether the session has a subscription.
func (s *Session) Subscribes() bool { return s.interests().Subscribed() }
