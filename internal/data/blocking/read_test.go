package blocking

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
)

func expectCommand(t *testing.T, got []byte, want string) {
	t.Helper()
	if !bytes.Equal(got, resp.AppendCommand(nil, strings.Fields(want)...)) {
		t.Errorf("got %q, want %s", got, want)
	}
}

func TestOnlyALimitedWaitIsShortened(t *testing.T) {
	for command, want := range map[string]string{
		"xread block 5000 streams s 0":      "xread block 1000 streams s 0",
		"XREAD BLOCK 4000 STREAMS s 0":      "XREAD BLOCK 1 STREAMS s 0",
		"XREAD BLOCK 0 STREAMS s 0":         "XREAD BLOCK 0 STREAMS s 0",
		"XREAD BLOCK 5 BLOCK 0 STREAMS s 0": "XREAD BLOCK 5 BLOCK 0 STREAMS s 0",
		"XREAD BLOCK soon STREAMS s 0":      "",
		"XREAD STREAMS s BLOCK 5000":        "",
		"XREAD BLOCK":                       "",
	} {
		r := ParseRead(bytes.Fields([]byte(command)))
		if (r == nil) != (want == "") {
			t.Fatalf("%s blocks: %t", command, r != nil)
		}
		if r != nil {
			r.First(time.Unix(1, 0))
			r.First(time.Unix(2, 0))
			expectCommand(t, r.First(time.Unix(5, 0)), want)
		}
	}
}

var replyOfOldNode = []byte("-ERR unknown subcommand 'END'\r\n")

// A node that has not passed the first stage may be behind.
func TestThePositionComesFromANodeThatHasCaughtUp(t *testing.T) {
	r, now := ParseRead(bytes.Fields([]byte("XREAD BLOCK 0 STREAMS s $"))), time.Unix(1, 0)
	for range 2 {
		expectCommand(t, r.First(now), "XINFO END s")
		expectCommand(t, r.Next(replyOfOldNode, now), "XREAD STREAMS s $")
		expectCommand(t, r.Next([]byte("*-1\r\n"), now), "INFO perch")
	}
	expectCommand(t, r.Next(resp.AppendBulk(nil, "# Perch\r\nperch_position:7\r\n"), now), "XREAD BLOCK 0 STREAMS s 7")
	if next := r.Next([]byte("*-1\r\n"), now); next != nil {
		t.Errorf("after its time-out it sends %q", next)
	}
}

// A prefix's reader looks beyond its barrier, so even a read from "$" may find an entry.
func TestWhatTheFirstStageFindsIsNotTheReadsReply(t *testing.T) {
	r, now := ParseRead(bytes.Fields([]byte("XREAD BLOCK 0 STREAMS a b 3 $"))), time.Unix(1, 0)
	expectCommand(t, r.First(now), "XINFO END a")
	expectCommand(t, r.Next(replyOfOldNode, now), "XREAD STREAMS a $")
	expectCommand(t, r.Next([]byte("*1\r\n*2\r\n$1\r\na\r\n*1\r\n*2\r\n$3\r\n8-0\r\n*0\r\n"), now), "INFO perch")
	expectCommand(t, r.Next(resp.AppendBulk(nil, "# Perch\r\nperch_position:8\r\n"), now), "XREAD BLOCK 0 STREAMS a b 3 8")
}
