package transport

import (
	"bytes"
	"net"
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const compressible = 20 << 10

func TestTheLogIsCompressedEitherWay(t *testing.T) {
	nearAndFar(t, func(t *testing.T, a, b *testNode) {
		const count = 20
		before := b.Link("a").Received
		for epoch := range uint64(count) {
			a.Send(bulk(epoch, compressible))
			got := (<-b.inbox[wire.LogLane]).Body.(*wire.Append)
			if !bytes.Equal(got.Entries[0].Command, bulk(epoch, compressible).Body.(*wire.Append).Entries[0].Command) {
				t.Fatalf("message %d has changed", epoch)
			}
		}
		if took := b.Link("a").Received - before; took > compressible {
			t.Errorf("%d messages took %d bytes", count, took)
		}
	})
}

// An earlier release would skip the field that it does not know, and take the write for one without a command.
func TestAPeerThatDoesNotAskForCompressionGetsNone(t *testing.T) {
	l := listen(t, "127.0.0.1:0")
	defer l.Close()
	a := start(t, "a", book{"b": l.Addr().String()}, nil)
	var lane net.Conn
	for range wire.Lanes {
		conn, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if h, _ := readJSON[hello](conn); h.Lane == wire.LogLane {
			lane = conn
		}
		_ = writeJSON(conn, verdict{})
	}
	await(t, "connections", func() bool { return a.Traffic()["b"].Connected })
	a.Send(bulk(7, compressible))
	payload, err := readFrame(lane, 2*compressible)
	if err != nil || !bytes.Contains(payload, bytes.Repeat([]byte{7}, compressible)) {
		t.Errorf("it got %d bytes, %v", len(payload), err)
	}
}
