package compat

import (
	"bufio"
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
)

func TestANodeTakesALargePipelineBeforeItsClientReads(t *testing.T) {
	skipIfShort(t)
	bubble.Test(t, func(t *testing.T) {
		_, nodes := simulate(t, 0, 0, 0, "use")
		socket, err := bubble.Dialer(t)(t.Context(), nodes[0])
		check(t, err)
		defer socket.Close()
		defer time.AfterFunc(20*time.Second, func() { socket.Close() }).Stop()
		const patience = 5 * time.Second // for each write, and for all the replies
		_, err = socket.Write(resp.AppendCommand(nil, "INCR", "coins"))
		check(t, err)
		echo := resp.AppendCommand(nil, "ECHO", strings.Repeat("v", 20<<10))
		for range 10000 { // well over what a node spools
			check(t, socket.SetDeadline(time.Now().Add(patience)))
			_, err = socket.Write(echo)
			check(t, err)
		}
		check(t, socket.SetDeadline(time.Now().Add(patience)))
		replies, err := io.ReadAll(socket)
		check(t, err)
		if !bytes.HasPrefix(replies, []byte(":1\r\n")) || !bytes.Contains(replies, []byte("\r\n-ERR this command and those behind it had no effect")) {
			t.Errorf("the replies end in %q", replies[max(len(replies)-200, 0):])
		}
	})
}

// That is all the time that go-redis gives it. One that has not written may wait longer, since it can only hang.
func TestAPipelineOf100MBEndsWithinFiveSeconds(t *testing.T) {
	skipIfShort(t)
	bubble.Test(t, func(t *testing.T) {
		_, nodes := simulate(t, 0, 0, 0, "use")
		const commands = 5000
		value := strings.Repeat("v", 20<<10)
		pipeline := append(resp.AppendCommand(nil, "INCR", "coins"), bytes.Repeat(resp.AppendCommand(nil, "ECHO", value), commands)...)
		socket, err := bubble.Dialer(t)(t.Context(), nodes[0])
		check(t, err)
		defer socket.Close()
		began := time.Now()
		check(t, socket.SetDeadline(began.Add(5*time.Second)))
		_, err = socket.Write(pipeline)
		check(t, err)
		in := bufio.NewReaderSize(socket, 1<<20)
		for range 1 + 2*commands {
			line, err := in.ReadSlice('\n')
			if check(t, err); bytes.HasPrefix(line, []byte("-ERR this command and those behind it had no effect")) {
				break
			} else if line[0] == '-' {
				t.Fatalf("it got %q", line)
			}
		}
		t.Logf("it took %v", time.Since(began))
	})
}
