package pipelines

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/perchdb/perch/internal/protocol/profile"
)

// Proxy carries the clients' connections to a node or an edge until the listener is closed. It splits their input at any
// byte, delays it by less than profile.ReplyTime in all, and may take the replies slowly.
func (p *Plan) Proxy(listener net.Listener, dial func() (net.Conn, error)) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		edge, err := dial()
		if err != nil {
			_ = client.Close()
			continue
		}
		go p.carryCommands(edge, client, rand.New(rand.NewPCG(p.random.Uint64(), 0)))
		go p.carryReplies(client, edge)
	}
}

func (p *Plan) carryCommands(edge, client net.Conn, r *rand.Rand) {
	defer func() { _ = edge.Close() }()
	buffer := make([]byte, 32<<10)
	for pauses := p.pauses; ; {
		n, err := client.Read(buffer)
		input := buffer[:n]
		for ; pauses > 0 && bytes.Contains(input, []byte(p.prefix)) && r.IntN(p.pauses) > 0; pauses-- {
			cut := placeToCut(input, r)
			_, _ = edge.Write(input[:cut])
			input = input[cut:]
			time.Sleep(time.Duration(r.Int64N(int64(profile.ReplyTime) / 2 / int64(p.pauses))))
		}
		if _, failure := edge.Write(input); err != nil || failure != nil {
			return
		}
	}
}

// placeToCut is often between two commands. It never leaves a blocking command by itself: if all before it
// had been answered, no server could tell that from a call of its own, which may wait for as long as it likes.
func placeToCut(input []byte, r *rand.Rand) int {
	cut := r.IntN(len(input))
	if next := bytes.Index(input[cut:], []byte("\n*")); next >= 0 && r.IntN(2) == 0 {
		cut += next + 1
	}
	rest := bytes.ToLower(input[cut:])
	if blocks := bytes.Contains(rest, []byte("blpop")) || bytes.Contains(rest, []byte("xread")); blocks && !bytes.Contains(rest[1:], []byte("\n*")) {
		return cut + 1
	}
	return cut
}

func (p *Plan) carryReplies(client, edge net.Conn) {
	defer func() { _ = client.Close() }()
	if p.readRate == 0 {
		_, _ = io.Copy(client, edge)
		return
	}
	buffer := make([]byte, 256<<10)
	for {
		n, err := edge.Read(buffer)
		if _, failure := client.Write(buffer[:n]); err != nil || failure != nil {
			return
		}
		time.Sleep(time.Duration(n) * time.Second / time.Duration(p.readRate))
	}
}
