package server

import (
	"fmt"
	"strings"
	"testing"
)

func TestALargeWatchedReadIsAnswered(t *testing.T) {
	var keys strings.Builder
	for i := range 100_000 {
		fmt.Fprint(&keys, " k", i)
	}
	c := startNode(t, Options{}).withEveryCommand().dial()
	c.send("WATCH a; MULTI; MGET"+keys.String()).expect("+OK", "+OK", "+QUEUED")
	if reply := c.send("EXEC").reply(); !strings.HasPrefix(reply, "[[$-1 ") {
		t.Errorf("got %.200s", reply)
	}
}
