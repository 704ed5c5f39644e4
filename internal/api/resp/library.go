package resp

import (
	"bytes"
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

// A Library is what a client has shown of its library. The zero value is one that has shown nothing.
type Library struct {
	hasName bool
	named   Resender // zero for any other name
	major   int64
	minor   int64

	alwaysReads bool

	greetsInLowerCase, writesInLowerCase bool
}

var resenders = map[string]Resender{"go-redis": GoRedis, "node-redis": NodeRedis, "redis-py": RedisPy}

// NoteHello takes the name of a HELLO, as it was spelled. go-redis can be told to give no name, but it always sends "hello".
func (l *Library) NoteHello(name []byte) { l.greetsInLowerCase = string(name) == "hello" }

// NoteInfo takes the last two words of a CLIENT SETINFO.
func (l *Library) NoteInfo(attribute, value []byte) {
	switch {
	case Is(attribute, "LIB-NAME"):
		name, _, _ := bytes.Cut(value, []byte("("))
		l.hasName, l.named = true, resenders[string(name)]
		l.alwaysReads = l.named == NodeRedis || string(name) == "ioredis"
	case Is(attribute, "LIB-VER"):
		major, rest, _ := bytes.Cut(value, []byte("."))
		minor, _, _ := bytes.Cut(rest, []byte("."))
		l.major, _ = ParseInt(major)
		l.minor, _ = ParseInt(minor)
	}
}

// NoteSpelling takes the name of a write or a SUBSCRIBE.
func (l *Library) NoteSpelling(name []byte) {
	l.writesInLowerCase = l.writesInLowerCase || name[0] != Upper(name[0])
}

// AlwaysReads reports whether the client is known to read an idle connection too, and so to close one that the server has ended.
func (l *Library) AlwaysReads() bool { return l.alwaysReads }

// MayReadLast reports whether the client may read nothing until it has sent a whole pipeline, and resend all of one that is cut.
func (l *Library) MayReadLast() bool { return !l.hasName || l.named == GoRedis || l.named == RedisPy }

// MayTimeOut reports whether the client is likely to give a whole pipeline a few seconds, whatever its commands' own time-outs, and then to resend it.
func (l *Library) MayTimeOut() bool { return l.Resender() != 0 && !l.alwaysReads }

var timeOuts = []time.Duration{3 * time.Second, 5 * time.Second}

// TimeOuts returns the times that a client which MayTimeOut is likely to give a pipeline, shortest first.
// The first was the default of go-redis before 9.22.
func (l *Library) TimeOuts() []time.Duration {
	isNewGoRedis := l.named == GoRedis && (l.major > 9 || l.major == 9 && l.minor >= 22)
	if isNewGoRedis || l.named == RedisPy {
		return timeOuts[1:]
	}
	return timeOuts
}

// Resender returns zero unless the client is likely to be one.
func (l *Library) Resender() Resender {
	switch {
	case l.named == NodeRedis && l.major < 5, l.named == RedisPy && l.major < 6:
		return 0
	case l.hasName:
		return l.named
	case l.greetsInLowerCase:
		return GoRedis
	case l.writesInLowerCase:
		return OldGoRedis
	}
	return 0
}

const (
	// cutShort is no valid reply. go-redis and redis-py retry nothing that meets it.
	cutShort = "UNKNOWN the server has ended this connection, perhaps in the middle of a pipeline\r\n"

	notRun = " the node has ended this connection, and runs no more commands on it\r\n"
)

// Over TLS, go-redis cannot see that an idle connection has input, so it takes the farewell for the replies to its next pipeline.
// It resends that only if the first reply is READONLY, and then none of it has run. The later errors must not say that a
// command had no effect: they stay on the commands if the pipeline is resent and its new replies are lost.
var goRedisFarewell = "-READONLY" + notRun + strings.Repeat("-"+cutShort, 63) + cutShort

// Farewell returns the bytes that should follow a connection's last reply, if the server ends it.
//
// A client whose pipeline has stalled takes them for an error that it does not retry. An idle one discards the connection.
// Several other libraries crash at a reply that they did not ask for, so a guess is not enough: the client must have given its name.
func (l *Library) Farewell() string {
	if !l.hasName {
		return ""
	}
	switch l.Resender() {
	case GoRedis:
		return goRedisFarewell
	case NodeRedis: // It resends after a protocol error too, but stops at the first error reply.
		return "-TRYAGAIN" + notRun
	case RedisPy:
		return cutShort
	}
	return ""
}

// Resent stands for all the replies to a pipeline that a client which MayTimeOut has sent again. Its second line works as cutShort does.
const Resent = "-" + resent + resent

const resent = "UNKNOWN the pipeline timed out, and may have run in part: raise the client's time-out\r\n"

// Overflow returns the last bytes of a connection whose pipeline was too large, and has been discarded from some command on.
// They stand for the replies to those commands. A library that would read on after an error, and then resend, also gets cutShort.
func (l *Library) Overflow() string {
	const refusal = "-ERR this command and those behind it had no effect: the pipeline is too large, so read its replies sooner\r\n"
	if l.MayReadLast() {
		return refusal + cutShort
	}
	return refusal
}
