// Package bubble runs real servers and clients on simulated time, over a network in memory.
//
//	func TestSomething(t *testing.T) {
//		t.Parallel()
//		bubble.Test(t, func(t *testing.T) {
//			network := bubble.NetworkOf(t)
//			...
//		})
//	}
//
// Time moves only while every goroutine waits (see testing/synctest). So work takes no time, a busy
// machine changes no result, and a test can assert exact limits. Package cluster starts real nodes and
// edges here, and package fakeserver starts its nodes here by itself.
//
// Three things to know:
//   - The order of goroutines is random, and a run does not replay. A rare failure is a real race.
//   - A goroutine that waits for a sync.Mutex stops the clock. Use RWMutex for a lock that is held while time passes.
//   - Call t.Run and t.Parallel outside the bubble.
package bubble

import (
	"bytes"
	"fmt"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	// A bubble's clock starts in 2000, and Perch distrusts a clock that is older than its build.
	yearsToSkip = 30

	// After a test, its goroutines have this long to end.
	windDown = 2 * time.Minute

	// A bubble is checked for a stopped clock this often, in real time.
	watchPeriod = 5 * time.Second
)

// networks has the *Network of each running bubble, by its *testing.T.
var networks sync.Map

// Test runs body in a new bubble. The test fails if a goroutine outlives the body's clean-ups by minutes.
func Test(t *testing.T, body func(*testing.T)) {
	t.Helper()
	defer spareRaceDetector()()
	var network *Network
	var name string
	named, ended := make(chan struct{}), make(chan struct{})
	defer close(ended)
	go func() {
		<-named
		watchClock(t.Name(), name, ended)
	}()
	defer func() {
		switch failure := recover(); {
		case failure == nil:
		case !strings.HasPrefix(fmt.Sprint(failure), "deadlock"):
			panic(failure)
		case !t.Failed() && !network.mayLeak.Load():
			t.Errorf("%v:\n\n%s", failure, strings.Join(goroutinesOf(name), "\n\n"))
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		name = ownBubble()
		close(named)
		time.Sleep(time.Until(time.Now().AddDate(yearsToSkip, 0, 0)))
		network = newNetwork()
		networks.Store(t, network)
		t.Cleanup(func() {
			networks.Delete(t)
			network.shutDown()
			time.Sleep(windDown)
		})
		body(t)
	})
}

// NetworkOf returns the network of the bubble that was given t, or nil outside a bubble.
func NetworkOf(t testing.TB) *Network {
	found, _ := networks.Load(t)
	network, _ := found.(*Network)
	return network
}

var (
	bubbleName   = regexp.MustCompile(`synctest bubble \d+\]`)
	waitsDurably = regexp.MustCompile(`^goroutine .*\(durable\)`)
	waitsForLock = regexp.MustCompile(`^goroutine \d+ \[sync\.(RW)?Mutex\.`)
)

// ownBubble returns how stack traces name the caller's bubble.
func ownBubble() string {
	stack := make([]byte, 256)
	return string(bubbleName.Find(stack[:runtime.Stack(stack, false)]))
}

func goroutinesOf(bubble string) (stacks []string) {
	all := make([]byte, 16<<20)
	for stack := range bytes.SplitSeq(all[:runtime.Stack(all, true)], []byte("\n\n")) {
		if header, _, _ := bytes.Cut(stack, []byte("\n")); bytes.Contains(header, []byte(bubble)) {
			stacks = append(stacks, string(stack))
		}
	}
	return stacks
}

// watchClock ends the process if a bubble hangs on a mutex, and says where. A slow machine cannot cause that:
// a goroutine that lacks a core is runnable. It looks twice, since a goroutine outside may hold the mutex.
func watchClock(test, bubble string, ended <-chan struct{}) {
	for before := ""; ; {
		select {
		case <-ended:
			return
		case <-time.After(watchPeriod):
		}
		stuck := stuckOnLocks(goroutinesOf(bubble))
		if stuck != "" && stuck == before {
			panic(fmt.Sprintf("--- FAIL: %s: simulated time has stopped, since these goroutines wait for a mutex whose holder waits too:\n\n%s", test, stuck))
		}
		before = stuck
	}
}

// stuckOnLocks returns the stacks that wait for a mutex, unless some goroutine can go on.
func stuckOnLocks(stacks []string) string {
	var stuck []string
	for _, stack := range stacks {
		switch {
		case waitsForLock.MatchString(stack):
			stuck = append(stuck, stack)
		case !waitsDurably.MatchString(stack):
			return ""
		}
	}
	return strings.Join(stuck, "\n\n")
}
