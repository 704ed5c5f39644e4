package node_test

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// Behind a balancer, a stock client takes a closed connection to another node. It passes an error to its caller.
func TestAPlainClientIsClosedAtSIGTERMAndGetsNoRefusal(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.await(ready, c.names()...)
	socket, err := net.Dial("tcp", c.node("a").Client)
	c.check(err)
	defer func() { _ = socket.Close() }()
	c.check(socket.SetDeadline(time.Now().Add(patience)))
	replies := bufio.NewReader(socket)
	ask := func(command string) (reply string) {
		_, _ = fmt.Fprint(socket, command, "\r\n") // If it is closed, there is no reply.
		reply, _ = replies.ReadString('\n')
		return reply
	}
	c.eventually("the connection has written", func() bool { return ask("SET k v") == "+OK\r\n" })

	c.signal(syscall.SIGTERM, "a")
	for open := true; open; {
		for _, command := range []string{"EXISTS k", "SET k v"} {
			reply := ask(command)
			if strings.Contains(reply, "shutting down") {
				t.Errorf("%s got %q", command, reply)
			}
			open = reply != ""
		}
	}
	if code := c.exitCode("a"); code != 0 {
		t.Errorf("it exited with %d", code)
	}
}

// The node wakes without a lease, but its peers are healthy and could answer for it.
func TestAShortFreezeFailsNoRead(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.await(ready, c.names()...)
	var sockets []net.Conn
	for range 200 {
		socket, err := net.Dial("tcp", c.node("a").Client)
		c.check(err)
		t.Cleanup(func() { _ = socket.Close() })
		sockets = append(sockets, socket)
	}
	c.pause("a")
	const reads = 10
	for _, socket := range sockets {
		_, err := fmt.Fprint(socket, strings.Repeat("EXISTS k\r\n", reads))
		c.check(err)
	}
	time.Sleep(2 * time.Second)
	c.signal(syscall.SIGCONT, "a")
	for _, socket := range sockets {
		c.check(socket.SetDeadline(time.Now().Add(patience)))
		replies := bufio.NewReader(socket)
		for range reads {
			reply, err := replies.ReadString('\n')
			if reply != ":0\r\n" {
				t.Fatalf("a read got %q, %v", reply, err)
			}
		}
	}
}

// A stock client sends a write again if its connection ends with no reply.
func TestARemovedNodeAnswersEveryWriteThatTookEffect(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.await(ready, c.names()...)
	var writers sync.WaitGroup
	var answers atomic.Int64
	for range 32 {
		socket, err := net.Dial("tcp", c.node("c").Client)
		c.check(err)
		c.check(socket.SetDeadline(time.Now().Add(patience)))
		writers.Go(func() {
			defer func() { _ = socket.Close() }()
			for replies := bufio.NewReader(socket); ; {
				_, _ = fmt.Fprint(socket, "INCR n\r\n") // If it is closed, there is no reply.
				reply, err := replies.ReadString('\n')
				if err != nil {
					return
				}
				if strings.HasPrefix(reply, ":") || strings.HasPrefix(reply, "-UNKNOWN") {
					answers.Add(1)
				}
			}
		})
	}
	c.eventually("writes flow", func() bool { return answers.Load() > 100 })
	c.must("member", "remove", "c")
	writers.Wait()
	c.exitCode("c")
	if strings.Contains(c.log("c"), "before every client had taken its replies") {
		t.Error("it left writes unanswered")
	}

	var count int64
	c.eventually("the count can be read", func() bool {
		socket, err := net.Dial("tcp", c.node("a").Client)
		c.check(err)
		defer func() { _ = socket.Close() }()
		_, _ = fmt.Fprint(socket, "INCRBY n 0\r\n") // A failure shows in the reply.
		_, err = fmt.Fscanf(socket, ":%d", &count)
		return err == nil
	})
	if count > answers.Load() {
		t.Errorf("%d increments took effect, and only %d were answered", count, answers.Load())
	}
}
