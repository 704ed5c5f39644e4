// Package reload brings a node or an edge the requests to read its files again.
//
// SIGHUP has no answer, so `systemctl reload` could not fail by it. A request on the control socket is told what came of it.
package reload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/perchdb/perch/internal/sys/hangup"
	"github.com/perchdb/perch/internal/sys/unixsocket"
)

const (
	// success is the whole answer to a reload that has worked. Any other answer is the error's text.
	success = "reloaded"

	patience = 30 * time.Second
)

// A Request is called once, with the result of the reload that it asks for.
type Request func(error)

// Requests come by signal and by socket.
type Requests chan Request

// BySignal returns requests that include each SIGHUP.
func BySignal() Requests {
	requests, signals := make(Requests), hangup.Signals()
	go func() {
		for range signals {
			requests <- func(error) {} // The log has the result.
		}
	}()
	return requests
}

// Listen takes each connection to a Unix socket for a request, until the process ends. An empty path opens none.
// It replaces the socket of a process that has ended, and that of a running one only for its successor.
func (r Requests) Listen(path string, isSuccessor bool) error {
	if path == "" {
		return nil
	}
	if isSuccessor {
		_ = os.Remove(path) // Otherwise the next step fails.
	}
	socket, err := unixsocket.ListenPrivately(path)
	if err != nil {
		return fmt.Errorf("cannot open the control socket: %w", err)
	}
	go func() {
		for {
			if conn, err := socket.Accept(); err == nil {
				r.serve(conn)
			} else {
				time.Sleep(time.Second) // It is out of files.
			}
		}
	}()
	return nil
}

// serve reloads only for a caller that sends a byte. Another process may only be checking whether the socket is in use.
func (r Requests) serve(conn net.Conn) {
	defer func() { _ = conn.Close() }()
	_ = conn.SetDeadline(time.Now().Add(patience))
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		return
	}
	result := make(chan error)
	r <- func(err error) { result <- err }
	answer := success
	if err := <-result; err != nil {
		answer = "reloaded nothing: " + err.Error()
	}
	_, _ = io.WriteString(conn, answer) // It fails only if the caller has gone.
}

// Ask has the process that listens at path reload, and returns its result.
func Ask(ctx context.Context, path string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err != nil {
		return fmt.Errorf("%w; it needs a node or an edge that runs with that --control", err)
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	_, err = conn.Write([]byte{'\n'})
	answer, readErr := io.ReadAll(conn)
	switch {
	case err != nil || readErr != nil || len(answer) == 0:
		return errors.New("the process gave no answer: see its log")
	case string(answer) != success:
		return errors.New(string(answer))
	}
	return nil
}
