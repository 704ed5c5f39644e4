package compat

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
)

func TestANodeTakesALargePipelineBeforeItsClientReads(t *testing.T) {
	skipIfShort(t)
	_, nodes := startCluster(t, 0, "use")
	socket, err := net.Dial("tcp", nodes[0])
	check(t, err)
	defer socket.Close()
	check(t, socket.SetDeadline(time.Now().Add(20*time.Second)))
	_, err = socket.Write(resp.AppendCommand(nil, "INCR", "coins"))
	check(t, err)
	echo := resp.AppendCommand(nil, "ECHO", strings.Repeat("v", 20<<10))
	for range 10000 { // well over what a node spools
		_, err = socket.Write(echo)
		check(t, err)
	}
	replies, err := io.ReadAll(socket)
	check(t, err)
	if !bytes.HasPrefix(replies, []byte(":1\r\n")) || !bytes.Contains(replies, []byte("\r\n-ERR this command and those behind it had no effect")) {
		t.Errorf("the replies end in %q", replies[max(len(replies)-200, 0):])
	}
}
