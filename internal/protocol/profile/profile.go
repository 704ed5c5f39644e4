// Package profile has all that Perch assumes of a client.
//
//	profile.go    the table of libraries, and how a connection is matched to a row
//	deadlines.go  the times that follow from it, for nodes and edges
//	pipeline.go   when a pipeline must be answered
//	pace.go       which of its writes may still start
//	lastwords.go  what keeps a library from resending a pipeline whose connection ends
package profile

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A Resender is a client library that sends a whole pipeline again if its connection ends before the last reply.
// Each is one bit, so that a node can tell its peers of several. The values are part of the peers' protocol.
type Resender uint32

// The resenders.
const (
	GoRedis    Resender = 1 << iota // from version 9
	OldGoRedis                      // or another that gives no name, and writes in lower case
	NodeRedis                       // from version 5, in Sentinel mode
	RedisPy                         // from version 6
)

// IsGoRedis holds for any version. Each sends a pipeline again if its first reply begins with "TRYAGAIN ".
func (r Resender) IsGoRedis() bool { return r == GoRedis || r == OldGoRedis }

// traits are what a library does with its default settings.
type traits struct {
	resender Resender

	// After timeOut without the last reply to a pipeline, it sends all of that again. Zero means never.
	timeOut    time.Duration
	perReply   bool // each reply starts that time again
	timesWaits bool // it holds for a blocking command that is sent by itself too

	readsLast   bool // it may read nothing until it has sent a whole pipeline
	alwaysReads bool // it reads an idle connection too, and so closes one that the server has ended

	losesWatch bool // it may reconnect between WATCH and EXEC, and go on without a word to its caller

	// Several libraries crash at a reply that they did not ask for. So only one that gives its name has a farewell.
	farewell string
}

// libraries goes by CLIENT SETINFO. The first row counts whose version the client has reached.
var libraries = []struct {
	name         string
	major, minor int
	traits
}{
	{"go-redis", 9, 22, traits{resender: GoRedis, timeOut: MaxDefaultTimeOut, readsLast: true, farewell: goRedisFarewell}},
	{"go-redis", 0, 0, traits{resender: GoRedis, timeOut: MinTimeOut, readsLast: true, farewell: goRedisFarewell}},

	// Its asyncio client has one time-out for sending a whole pipeline.
	{"redis-py", 8, 0, traits{resender: RedisPy, timeOut: MaxDefaultTimeOut, timesWaits: true, readsLast: true, farewell: cutShort}},
	// These have no time-out by default, but resend after one that the application sets.
	{"redis-py", 6, 0, traits{resender: RedisPy, timeOut: MaxDefaultTimeOut, perReply: true, readsLast: true, farewell: cutShort}},
	{"redis-py", 0, 0, traits{readsLast: true}},

	// It resends after a protocol error too, but stops at the first error reply.
	{"node-redis", 5, 0, traits{resender: NodeRedis, alwaysReads: true, losesWatch: true, farewell: "-TRYAGAIN" + notRun}},
	{"node-redis", 0, 0, traits{alwaysReads: true, losesWatch: true}},
	{"ioredis", 0, 0, traits{alwaysReads: true, losesWatch: true}},
	{"Lettuce", 0, 0, traits{losesWatch: true}},
}

// These are for clients that give no name. go-redis 9 can be told not to, but always sends "hello". go-redis 8 sends no greeting.
var (
	greetsInLowerCase = traits{resender: GoRedis, timeOut: MinTimeOut, readsLast: true}
	writesInLowerCase = traits{resender: OldGoRedis, timeOut: MinTimeOut, readsLast: true}
	nameless          = traits{readsLast: true}
	otherLibrary      = traits{}
)

// A Profile is what a client has shown of itself. The zero value is one that has shown nothing.
type Profile struct {
	library      string
	major, minor int
	named        *traits // nil until it gives a library's name

	greetsInLowerCase, writesInLowerCase, usesPlainWords bool

	stated    time.Duration // in its connection's name
	hasStated bool
}

func (p *Profile) traits() *traits {
	switch {
	case p.named != nil:
		return p.named
	case p.usesPlainWords:
		return &nameless
	case p.greetsInLowerCase:
		return &greetsInLowerCase
	case p.writesInLowerCase:
		return &writesInLowerCase
	}
	return &nameless
}

// NoteHello takes the name of a HELLO, as it was spelled.
func (p *Profile) NoteHello(name []byte) { p.greetsInLowerCase = string(name) == "hello" }

// NoteSpelling takes the name of a write or a SUBSCRIBE.
func (p *Profile) NoteSpelling(name []byte) {
	p.writesInLowerCase = p.writesInLowerCase || 'a' <= name[0] && name[0] <= 'z'
}

// NotePlainWords is for a command that is a line of words, as in a file for redis-cli --pipe. go-redis sends only arrays.
func (p *Profile) NotePlainWords() { p.usesPlainWords = true }

// UsesPlainWords reports whether NotePlainWords has been called.
func (p *Profile) UsesPlainWords() bool { return p.usesPlainWords }

// NoteInfo takes the last two words of a CLIENT SETINFO.
func (p *Profile) NoteInfo(attribute, value []byte) {
	const maxLength = 32 // of what is looked at
	text := string(value[:min(len(value), maxLength)])
	switch strings.ToUpper(string(attribute)) {
	case "LIB-NAME":
		p.library, _, _ = strings.Cut(text, "(")
		p.named = &otherLibrary
	case "LIB-VER":
		major, rest, _ := strings.Cut(text, ".")
		minor, _, _ := strings.Cut(rest, ".")
		p.major, _ = strconv.Atoi(major)
		p.minor, _ = strconv.Atoi(minor)
	}
	for i := range libraries {
		if row := &libraries[i]; row.name == p.library && cmp.Or(cmp.Compare(p.major, row.major), cmp.Compare(p.minor, row.minor)) >= 0 {
			p.named = &row.traits
			return
		}
	}
}

// NoteName takes a connection's name, which CheckName has passed.
func (p *Profile) NoteName(name string) { p.stated, p.hasStated, _ = statedTimeOut(name) }

// CheckName returns the reply to a name whose time-out is malformed, or too short.
func CheckName(name string) error {
	_, _, err := statedTimeOut(name)
	return err
}

// statedTimeOut looks for a part such as "timeout=30s" between the commas of a name.
func statedTimeOut(name string) (timeOut time.Duration, isStated bool, err error) {
	for part := range strings.SplitSeq(name, ",") {
		value, found := strings.CutPrefix(part, "timeout=")
		if !found {
			continue
		}
		timeOut, err = time.ParseDuration(value)
		if err != nil || timeOut != 0 && timeOut < MinTimeOut {
			return 0, false, fmt.Errorf("ERR %q in the client's name must give its time-out with a unit, such as timeout=30s: at least %v, or 0 for none", part, MinTimeOut)
		}
		isStated = true
	}
	return timeOut, isStated, nil
}

// Resender returns zero unless the client is likely to be one.
func (p *Profile) Resender() Resender { return p.traits().resender }

// AlwaysReads reports whether the client is known to read an idle connection too.
func (p *Profile) AlwaysReads() bool { return p.traits().alwaysReads }

// ReconnectsInSilence reports whether the client is known to send a transaction on a new connection, without its WATCH.
func (p *Profile) ReconnectsInSilence() bool { return p.traits().losesWatch }

// MayReadLast reports whether the client may read nothing until it has sent a whole pipeline, and resend all of one that is cut.
func (p *Profile) MayReadLast() bool { return p.traits().readsLast }

// TimeOut returns how long the client gives a pipeline before it sends that again, whatever the time-outs
// of its blocking commands. It is zero for a client that waits for ever, or does not resend.
func (p *Profile) TimeOut() time.Duration {
	if p.hasStated {
		return p.stated
	}
	return p.traits().timeOut
}

// MayTimeOut reports whether the client has a TimeOut.
func (p *Profile) MayTimeOut() bool { return p.TimeOut() != 0 }

// HasStatedTimeOut reports whether TimeOut is the client's own word. Otherwise the client may have set as little as MinTimeOut.
func (p *Profile) HasStatedTimeOut() bool { return p.hasStated }

// Patience returns how long after its arrival any command must be answered. It is zero if there is no such time, or each reply renews it.
func (p *Profile) Patience() time.Duration {
	if p.TimeOut() == 0 || p.traits().perReply {
		return 0
	}
	return max(p.TimeOut()-Margin, AnswerBy)
}

// HasSpoken reports whether the client has named its library or its time-out, so that neither is guessed from its spelling.
func (p *Profile) HasSpoken() bool { return p.named != nil || p.hasStated }
