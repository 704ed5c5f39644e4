package server

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/perchdb/perch/internal/api/resp"
)

// A lull is only a guess that a pipeline has ended. This file makes a wrong guess harmless.
//
// Three stock clients send a whole pipeline again if its connection ends. So a connection of theirs
// that has written does not just end. Its last reply is followed by a farewell, and no command runs after that.
// A client in the middle of a pipeline takes the farewell as an error that it does not retry, however
// late its packets are. An idle client finds input that it did not ask for, and discards the connection.
//
// The client has to read the farewell before it is cut off, so the node waits for that while it has any doubt.

const (
	farewellReason = "UNKNOWN the node has ended this connection, perhaps in the middle of a pipeline\r\n"

	// go-redis first gets so many error replies, of which the first is a refusal: see goRedisFarewell.
	farewellErrors  = 64
	farewellRefusal = "-READONLY the node has ended this connection, and runs no more commands on it\r\n"

	// A client that is known to be at work on a connection has this long to close it.
	// By then go-redis has given up by itself on a pipeline that it could not send.
	farewellPatience = 5 * time.Second

	// A client has one such interval to read a farewell that its machine has acknowledged.
	farewellInterval = 100 * time.Millisecond
)

// goRedisFarewell serves both an idle client and one in the middle of a pipeline. Over TLS, go-redis cannot see
// that an idle connection has input, so it takes the farewell as the replies to whatever it sends next.
//
// It resends a pipeline only if the first reply is READONLY, and then none of it has run. Otherwise it passes the
// errors to the application. A pipeline that outlasts them meets a line that is not RESP, which it never retries.
//
// The errors behind the first must not say that a command had no effect. If go-redis resends the
// pipeline and loses the replies, those commands keep them, although they may then have run.
var goRedisFarewell = farewellRefusal + strings.Repeat("-"+farewellReason, farewellErrors-1) + farewellReason

// unfinishedFarewell is for a client that may not be go-redis after all. Several others crash at a reply that they
// did not ask for, but they wait for the carriage return that this line lacks, and so see only that the connection ends.
// go-redis takes the line as a protocol error, and retries nothing.
var unfinishedFarewell = "-" + strings.ReplaceAll(farewellReason, "\r", "")

// A library is the kind of client at the other end, as far as that is known.
type library uint8

const (
	unknownLibrary library = iota
	goRedis
	oldGoRedis // before version 9
	redisPy
	nodeRedis
	ioRedis
)

var libraries = map[string]library{"go-redis": goRedis, "redis-py": redisPy, "node-redis": nodeRedis, "ioredis": ioRedis}

// noteLibrary takes a HELLO or a CLIENT SETINFO. go-redis can be told to keep its name to
// itself, but it always opens with a HELLO in lower case. So does ioredis, which then gives its name.
func (c *conn) noteLibrary(args [][]byte) {
	if string(args[0]) == "hello" && c.uses(unknownLibrary) {
		c.library.Store(uint32(goRedis))
	}
	if len(args) != 4 || !resp.Is(args[2], "LIB-NAME") {
		return
	}
	for prefix, l := range libraries {
		if bytes.HasPrefix(args[3], []byte(prefix)) {
			c.library.Store(uint32(l))
			c.identified = true
		}
	}
	c.noteUnlikeGoRedis()
}

// noteSpelling takes the name of a write or a WATCH. Before version 9, go-redis says nothing of itself, but it spells
// commands in lower case, which few clients do. One that is taken for it gets a farewell where it needed none.
func (c *conn) noteSpelling(name []byte) {
	if c.spellsAsOldGoRedis(name) {
		c.library.Store(uint32(oldGoRedis))
	}
}

func (c *conn) spellsAsOldGoRedis(name []byte) bool {
	return c.uses(unknownLibrary) && !c.unlikeGoRedis && !bytes.ContainsFunc(name, unicode.IsUpper)
}

// noteUnlikeGoRedis takes an INFO, a COMMAND DOCS or a library's name that is not known. Other clients
// that spell in lower case mostly open with one of these, as ioredis does, and redis-cli at its prompt.
func (c *conn) noteUnlikeGoRedis() { c.unlikeGoRedis = !c.identified }

func (c *conn) uses(l library) bool { return library(c.library.Load()) == l }

// A farewell is the end of a connection whose client might resend a pipeline.
type farewell struct {
	words string

	// atWork is set once the client is known not to be idle. It will close the connection when it reads the words.
	atWork atomic.Bool

	// settled is set once the client has closed the connection, or there is no more reason to wait for that.
	settled atomic.Bool
}

// farewellWords returns nothing for a client that needs no farewell. It is called when the node
// is about to close the connection, or else to announce a new master.
func (c *conn) farewellWords() string {
	switch {
	case c.uses(goRedis) && !c.unlikeGoRedis:
		return goRedisFarewell
	case c.uses(goRedis), c.uses(oldGoRedis):
		return unfinishedFarewell
	case c.uses(nodeRedis):
		// Its Sentinel client resends after a protocol error too, but stops at the first error reply.
		return "-" + farewellReason
	case c.uses(redisPy) && c.leaving: // It ignores announcements.
		return farewellReason
	}
	return ""
}

// bidFarewell takes no more commands, if the client needs a farewell.
func (c *conn) bidFarewell() {
	words := c.farewellWords()
	if words == "" || c.ending {
		return
	}
	c.farewell = &farewell{words: words}
	_, more := c.Input()
	c.farewell.atWork.Store(more || c.owesReplies())
	c.stopTaking()
}

// sendFarewell comes after the last reply. They go in one packet, so that the client starts nothing in between.
func (c *conn) sendFarewell() {
	c.out = append(c.out, c.farewell.words...)
	c.write()
	c.out = nil
}

// awaitGoodbye closes the socket once the client has, or once the farewell is settled and the server is stopping.
// It discards input until then, since a client that cannot send the rest of its pipeline sends it again.
func (c *conn) awaitGoodbye(f *farewell) {
	if half, ok := c.socket.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite() // If it is broken, reading fails too.
	}
	gone := make(chan struct{})
	go func() {
		defer close(gone)
		c.discardInput(f)
	}()
	c.awaitSettling(f, gone)
	f.settled.Store(true)
	select {
	case <-gone:
	case <-c.server.stopping.Done():
	}
	_ = c.socket.Close()
	<-gone
}

func (c *conn) discardInput(f *farewell) {
	o := &c.server.options
	buffer := make([]byte, 4<<10)
	for c.socket.SetReadDeadline(time.Time{}) == nil { // The deadline that ended the receiver may be set late.
		n, err := c.socket.Read(buffer)
		if n > 0 {
			f.atWork.Store(true)
			o.Yield(o.Backend.Now()) // A client may send without end.
		}
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

func (c *conn) awaitSettling(f *farewell, gone <-chan struct{}) {
	for range farewellPatience / farewellInterval {
		delivered := c.lender == nil || c.lender.Unacknowledged() == 0
		select {
		case <-gone:
			return
		case <-time.After(farewellInterval):
		}
		if delivered && !f.atWork.Load() {
			return
		}
	}
}
