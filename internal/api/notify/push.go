// Package notify tells clients of messages and of changed keys (R28).
//
//	the loop ─► notice.Queue ─► Hub ─► Listener ─► Session ─► the client
//	                                                  │ frames, if the client is an edge
//	                                                  ▼
//	                                            the edge's Session ─► the application
//
// A node has one Hub, which knows who wants what. It has no goroutines or sockets, so the simulator runs it too.
//
//	hub.go       handing out notices in log order, and gaps
//	listener.go  one connection's place in the hub
//	topics.go    the index of channels, patterns and prefixes
//	sieve.go     ruling out most of many patterns that begin alike
//	overlap.go   the bound on the work that one user's patterns cause
//	tracked.go   the keys that clients have read
//	history.go   recent messages, for an edge that has lost its node
//	rights.go    what a user may hear
//	pubsub.go    PUBSUB
//
// A connection has one Session, on a node or on an edge, which speaks Redis's protocol.
//
//	session.go    its state, and its bounded queue
//	subscribe.go  the SUBSCRIBE family
//	tracking.go   CLIENT TRACKING and its kin
//	reads.go      why no reply outlives its invalidation
//	refused.go    the invalidation that follows a refusal
//	frames.go     what a node and an edge say to each other
//	courier.go    the goroutines that send, and the bound on all queues together
package notify

import (
	"slices"
	"sync/atomic"
)

// Kind is what a client may be interested in.
type Kind uint8

// The first three are subscriptions, and the others are for tracking.
const (
	Channel Kind = iota
	Pattern
	Shard
	Prefix
	Key
)

// IsSubscription reports whether the kind brings messages, and not invalidations.
func (k Kind) IsSubscription() bool { return k <= Shard }

// Interests has the names that one connection wants, by kind. Keys are too many, and are kept apart.
type Interests [Key]map[string]struct{}

// Has reports whether a name is among them.
func (in *Interests) Has(kind Kind, name []byte) bool {
	_, found := in[kind][string(name)]
	return found
}

// Add does nothing for a name that is there already.
func (in *Interests) Add(kind Kind, name string) {
	if in[kind] == nil {
		in[kind] = map[string]struct{}{}
	}
	in[kind][name] = struct{}{}
}

// brought reports whether a push is a message of one of these subscriptions.
func (in *Interests) brought(p Push) bool {
	if p.Type != Message {
		return false
	}
	if p.Kind == Pattern {
		return in.Has(Pattern, []byte(p.Pattern))
	}
	return in.Has(p.Kind, p.Name)
}

// Subscribed reports whether any is a subscription.
func (in *Interests) Subscribed() bool { return len(in[Channel])+len(in[Pattern])+len(in[Shard]) > 0 }

// PushType says what a Push tells of.
type PushType uint8

// The types of Push.
const (
	Message      PushType = iota
	Invalidation          // of the key in the body's Name, or of all keys if there is no body
	Cut                   // messages may have been lost, so the connection must end; the body's Name says why

	// These are only for edges.
	Mark    // all messages through the Position have been pushed
	Ack     // a Mark that also says that a request has been carried out
	Refusal // a request has failed, with the error in the body's Name
)

// A Push is one thing that a connection is to be told.
type Push struct {
	Type PushType
	*Body

	// For a Message.
	Kind    Kind
	Pattern string
	unsure  bool // the hub had no time to see whether the pattern matches

	Position uint64

	// For an Invalidation.
	redirected bool // it is for another connection's reads
	repeated   bool // it follows a reply that the first one went ahead of: see reads
}

// Memory is about what the push takes in a queue, if its body is its own.
func (p Push) Memory() int { return pushOverhead + p.size() }

// A Body is shared by all the pushes of one message or key.
type Body struct {
	Name, Payload []byte

	holders atomic.Int32 // the queues that have it
}

// NewBody copies its arguments, so that it keeps no larger allocation alive.
func NewBody(name, payload []byte) *Body {
	both := slices.Concat(name, payload)
	return &Body{Name: both[:len(name)], Payload: both[len(name):]}
}

func (b *Body) size() int {
	if b == nil {
		return 0
	}
	return len(b.Name) + len(b.Payload)
}

// CutFor returns a Cut.
func CutFor(reason string) Push { return Push{Type: Cut, Body: &Body{Name: []byte(reason)}} }

// A Sink takes a connection's pushes in order. Push must not call the hub, or wait for long.
type Sink interface{ Push(Push) }

// A Source fills a Sink. Its caller makes one call at a time.
type Source interface {
	// Add returns once no later message or change of these names can be missed. It adds all of them or none.
	// A Key lasts until its first invalidation.
	Add(kind Kind, names [][]byte) error

	// Remove returns once nothing more will be pushed for these names. For a Key, it forgets all keys.
	Remove(kind Kind, names [][]byte)

	// CatchUp returns once all messages that have been acknowledged are pushed. If the log cannot be reached, it fails and ends the connection.
	CatchUp() error

	Interests() *Interests
	Close()
}
