package transport

import (
	"bytes"
	"io"
	"iter"
	"log/slog"
	"net"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/queue"
)

// A recording is a connection on which all that will ever come has come.
type recording struct {
	net.Conn
	io.Reader
}

func (r recording) Read(b []byte) (int, error) { return r.Reader.Read(b) }
func (recording) Write(b []byte) (int, error)  { return len(b), nil }
func (recording) SetDeadline(time.Time) error  { return nil }

// FuzzPeerInput sends the peer port a hello, a message and then anything. It frames the
// first two itself, since no mutation would get past a checksum. Whatever is delivered
// must be on its own lane, unless it is a control message's copy, and fit to be passed on.
//
// It is sent twice: all at once, and in pieces through a polled socket to a node whose
// inbox is full at times. The two must come to the same.
func FuzzPeerInput(f *testing.F) {
	write := wire.Write{Origin: 1, Seq: 2, Command: []byte("command")}
	entries := []wire.Entry{{Slot: 3, Write: write}, {Slot: 4, Write: wire.Write{Join: &wire.Join{}}}}
	for _, body := range []wire.Body{
		&wire.Report{Owes: []wire.Peer{{Node: "c"}}}, &wire.Renew{Length: 1}, &wire.Grant{Floor: 1}, &wire.Survey{Links: []wire.Link{{To: "c"}}},
		&wire.Append{Entries: entries}, &wire.Promise{Entries: entries}, &wire.Submit{Writes: []wire.Write{write}, Probe: &wire.Probe{}},
		&wire.Query{Command: write.Command}, &wire.Answer{Reply: write.Command},
	} {
		var greeting bytes.Buffer
		if err := writeJSON(&greeting, hello{Version: Version, Cluster: "test", From: "a", To: "b", Lane: body.Lane()}); err != nil {
			f.Fatal(err)
		}
		m := &wire.Message{From: wire.Peer{Node: "a"}, To: "b", Body: body}
		framed, _ := appendMessage(nil, new(codec.Stream), m)
		f.Add(greeting.Bytes()[headerSize:], framed[headerSize:], framed, uint8(3), uint8(0))
		f.Add(greeting.Bytes()[headerSize:], framed[headerSize:], append(bytes.Repeat(framed, 16), "not a frame"...), uint8(50), uint8(0b0101_0110))
	}
	l := listen(f, "127.0.0.1:0")
	defer l.Close()
	f.Fuzz(func(t *testing.T, greeting, message, rest []byte, pieceSize, declines uint8) {
		frame := func(payload []byte) []byte {
			return appendFrame(nil, func(b []byte) []byte { return append(b, payload...) })
		}
		greeting, rest = frame(greeting), append(frame(message), rest...)
		want, welcomed := takeIn(t, recording{Reader: bytes.NewReader(slices.Concat(greeting, rest))}, 0)
		if !welcomed {
			return
		}
		const mostPieces = 64
		conn := trickle(t, l, greeting, slices.Chunk(rest, max(int(pieceSize), len(rest)/mostPieces+1)))
		if got, _ := takeIn(t, conn, declines); !reflect.DeepEqual(got, want) {
			t.Errorf("a polled socket gave %+v, and a plain one %+v", got, want)
		}
	})
}

// An intake is what came of a connection.
type intake struct {
	messages []*wire.Message
	failure  error
}

// takeIn serves a connection to its end. The bits of declines say which offers to decline.
func takeIn(t *testing.T, raw net.Conn, declines uint8) (in intake, welcomed bool) {
	port := &Transport{ctx: t.Context(), opts: Options{Cluster: "test", Self: "b", Log: slog.New(slog.DiscardHandler)}}
	conn, h, _ := port.welcome(t.Context(), raw)
	if conn == nil {
		return in, false
	}
	port.opts.Deliver = func(m *wire.Message) {
		again, err := codec.ParseMessage(codec.AppendMessage(nil, m))
		isCopy := m.Body.Lane() == wire.ControlLane && h.Lane == wire.ReadLane
		if err != nil || !reflect.DeepEqual(m, again) || (m.Body.Lane() != h.Lane && !isCopy) || m.Weight() <= 0 {
			t.Errorf("%+v on lane %d came back as %+v, %v", m, h.Lane, again, err)
		}
		in.messages = append(in.messages, m)
	}
	port.opts.Offer = func(m *wire.Message) bool {
		room := declines>>(len(in.messages)%8)&1 == 0
		if room {
			port.opts.Deliver(m)
		}
		return room
	}
	lender, _ := raw.(poll.Lender)
	failure := port.newPeer(h.From, "").receive(t.Context(), conn, lender, h, newSeries(t.Context(), 0))
	return intake{in.messages, failure}, true
}

// trickle returns a connection that l has accepted. After the greeting, each piece comes
// when the last has been read, so that most are a guest's.
func trickle(t *testing.T, l net.Listener, greeting []byte, pieces iter.Seq[[]byte]) net.Conn {
	sender, err := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = sender.SetLinger(0) // or a long run would use up the ports
		_, _ = sender.Close(), conn.Close()
	})
	hungry := queue.NewBell()
	lender, polled := conn.(poll.Lender)
	go func() {
		defer func() { _ = sender.CloseWrite() }()
		_, _ = sender.Write(greeting) // if a write fails, the receiver lacks something
		for piece := range pieces {
			if polled {
				select {
				case <-hungry:
				case <-t.Context().Done():
					return
				}
			}
			_, _ = sender.Write(piece)
		}
	}()
	if polled {
		return asking{lender, hungry}
	}
	return conn
}

// An asking socket rings whenever it has been read to its end.
type asking struct {
	poll.Lender
	hungry queue.Bell
}

func (a asking) Lend(guest poll.Guest) error {
	a.hungry.Ring()
	return a.Lender.Lend(askingGuest{guest, a.hungry})
}

type askingGuest struct {
	poll.Guest
	hungry queue.Bell
}

func (g askingGuest) Send() {
	g.Guest.Send()
	g.hungry.Ring()
}
