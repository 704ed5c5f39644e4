package node_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"
)

// It shows only where the nodes are short of processors.
func TestAnIdleClusterTakesAllOfOneLongPipeline(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes every core for some seconds")
	}
	const writes = 200_000
	c := formed(t, "a", "b", "c")
	c.await(ready, c.names()...)
	socket, err := net.Dial("tcp", c.node("a").Client)
	c.check(err)
	defer func() { _ = socket.Close() }()
	c.check(socket.SetDeadline(time.Now().Add(3 * time.Minute)))

	var pipeline bytes.Buffer
	for i := range writes {
		fmt.Fprintf(&pipeline, "SET key:%d %0100d\r\n", i, i)
	}
	go func() { _, _ = pipeline.WriteTo(socket) }() // If it fails, replies are missing.

	refused := 0
	replies := bufio.NewReader(socket)
	for range writes {
		reply, err := replies.ReadString('\n')
		c.check(err)
		if strings.HasPrefix(reply, "-") {
			refused++
		}
	}
	if refused > 0 {
		t.Errorf("%d of %d writes were refused", refused, writes)
	}
}
