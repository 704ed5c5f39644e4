package server

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
)

// A script is a socket that delivers its input in pieces, and keeps the replies.
type script struct {
	net.Conn
	input   []byte
	piece   int
	replies bytes.Buffer
}

func (*script) RemoteAddr() net.Addr { return &net.TCPAddr{} }

func (s *script) Read(b []byte) (int, error) {
	if len(s.input) == 0 {
		return 0, io.EOF
	}
	n := copy(b[:min(len(b), s.piece)], s.input)
	s.input = s.input[n:]
	return n, nil
}

func (s *script) Write(b []byte) (int, error)      { return s.replies.Write(b) }
func (s *script) SetReadDeadline(time.Time) error  { return nil }
func (s *script) SetWriteDeadline(time.Time) error { return nil }
func (s *script) Close() error                     { return nil }

// FuzzClientInput sends anything at all through a whole connection, the gate and the
// state machine. The connection must end and give back its memory, what it answered
// must be whole replies, and the node must still serve others.
func FuzzClientInput(f *testing.F) {
	for _, commands := range []string{
		"SET a 1 NX GET; INCRBY a 5; GET a; DELIFEQ a 6; MSET a 1 b 2; MGET a b c; EXISTS a a; DEL a b",
		"HELLO 3 SETNAME x; TAGGED 1 ONCE t SET a 2 IFEQ 1; ONCE t INCR b; TAGGED 2 GET a; INFO; QUIT",
		"XADD perch:log * f v; XLEN perch:log; XRANGE perch:log - + COUNT 2; XREAD COUNT 1 STREAMS perch:log 0",
		"CLIENT SETINFO lib-name x; CONFIG GET *; COMMAND INFO get; SELECT 0; ECHO x; PING",
		"MULTI; SET a 1 EX 10; TTL a; EXEC; SCAN 0 MATCH * COUNT 2",
	} {
		f.Add(packet(commands), uint8(255), false)
		// Inline commands have no lengths for a mutation to break.
		f.Add([]byte(strings.ReplaceAll(commands, "; ", "\n")+"\n"), uint8(6), true)
	}
	for _, command := range kv.Commands {
		f.Add([]byte("SET a 1\n"+command.Name+" a 1\n"+command.Name+" a\n"), uint8(255), false)
	}
	f.Fuzz(func(t *testing.T, input []byte, piece uint8, leased bool) {
		n := newNode(t, Options{})
		if !leased {
			n.gate.Close() // so that reads take the way through the log
		}
		// A command may block for as long as its client likes.
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		defer context.AfterFunc(ctx, n.abandon)()
		socket := &script{input: input, piece: int(piece) + 1}
		newConn(n.Server, socket, 1).run()
		if ctx.Err() != nil {
			return
		}
		if buffered := n.Stats().Buffered; buffered != 0 {
			t.Errorf("%d bytes are still counted", buffered)
		}
		for c := (&client{t: t, in: bufio.NewReader(&socket.replies)}); c.in.Buffered()+socket.replies.Len() > 0; {
			if first, _ := c.in.Peek(1); !strings.ContainsRune("+-:$*%_=,#~", rune(first[0])) {
				t.Fatalf("a reply begins with %q", first)
			}
			c.reply()
		}
		other := &script{input: packet("SET other 41; INCR other"), piece: inputSize}
		if newConn(n.Server, other, 2).run(); other.replies.String() != "+OK\r\n:42\r\n" && ctx.Err() == nil {
			t.Errorf("another client got %q", &other.replies)
		}
	})
}
