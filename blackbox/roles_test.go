package main

import (
	"bufio"
	"math/rand/v2"
	"net"
	"testing"
	"time"
)

// hangsUpAfter returns a connection that gives these replies, one to each command, and then ends.
func hangsUpAfter(heard time.Time, replies ...string) *conn {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		in := bufio.NewReader(far)
		for _, text := range replies {
			if _, err := readReply(in); err != nil {
				return
			}
			if _, err := far.Write([]byte(text)); err != nil {
				return
			}
		}
	}()
	return &conn{Conn: near, in: bufio.NewReader(near), heard: heard}
}

// Node b has been noisy for a minute, and sits out. Only a connection that has been unused since an earlier fault killed it may be dead.
func TestASCANMayFindOnlyAnOldConnectionClosed(t *testing.T) {
	const firstStep = "*2\r\n$1\r\n7\r\n*0\r\n"
	for _, test := range []struct {
		name     string
		idle     time.Duration
		replies  []string
		failures int
	}{
		{"an old connection is closed", 90 * time.Second, nil, 0},
		{"an idle connection from after the kill is closed", 70 * time.Second, nil, 1},
		{"a live connection is closed", 30 * time.Second, nil, 1},
		{"an old connection answers one step, and is closed", 90 * time.Second, []string{firstStep}, 1},
		{"an old connection refuses", 90 * time.Second, []string{"-NOLEASE\r\n"}, 1},
	} {
		rec := newRecorder(0)
		rec.Began = rec.Began.Add(-2 * time.Minute)
		rec.Faults = []Fault{
			{Name: "kill", Stopped: []string{"b"}, Start: 40 * time.Second, End: 45 * time.Second},
			{Name: "noise", Noisy: "b", Start: time.Minute, Out: 61 * time.Second, OutUntil: time.Hour, End: time.Hour},
		}
		c := &client{
			load: &load{recorder: rec, targets: []target{{Name: "b"}}},
			home: target{Name: "a"},
			rng:  rand.New(rand.NewPCG(1, 1)),
			conns: map[string]*conn{
				"a": hangsUpAfter(time.Now(), "+OK\r\n"),
				"b": hangsUpAfter(time.Now().Add(-test.idle), test.replies...),
			},
		}
		c.scan()
		if got := judge(&rec.History).tallies[servesOut]; got.failures != test.failures {
			t.Errorf("%s: want %d failures, got %+v", test.name, test.failures, got)
		}
	}
}
