package sentinel

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/config"
)

// A countingBackend counts the writes that reach it. It has no other use.
type countingBackend struct {
	server.Backend
	writes atomic.Int32
}

func (*countingBackend) Now() wire.Time { return wire.Time{Mono: time.Duration(time.Now().UnixNano())} }

func (*countingBackend) Status() *replica.Status {
	status := &replica.Status{}
	status.SureUntil = math.MaxInt64
	return status
}

func (b *countingBackend) Submit(_ []byte, _ *sequence.Place, done machine.Done) {
	b.writes.Add(1)
	done([]byte(":1\r\n"), nil)
}

type unusedState struct{ server.State }

func (unusedState) Prefetch([][]byte, []uint64) {}

// A pipeListener accepts the connections that are sent to it.
type pipeListener struct {
	net.Listener
	sockets <-chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if socket, open := <-l.sockets; open {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (pipeListener) Close() error { return nil }

// A handoverStage is a sentinel with a server, on simulated time.
type handoverStage struct {
	*Sentinel
	t       *testing.T
	backend *countingBackend
}

func newHandoverStage(t *testing.T) handoverStage {
	backend := &countingBackend{}
	s := New(config.Node{}, slog.New(slog.DiscardHandler))
	clients := server.New(server.Options{
		Backend: backend, Gate: gate.New(backend.Now, 1, 0), Machine: kv.NewMachine(kvtest.NewState()), State: unusedState{}, Sentinel: s,
	})
	s.Start(t.Context(), clients, func() *replica.Status { return &replica.Status{} })
	s.directory.Store(&directory{alternative: true})
	t.Cleanup(func() { _ = clients.Shutdown(context.Background()) })
	return handoverStage{s, t, backend}
}

// dial sends a greeting. It returns the connection and the lines that arrive on it, until it ends.
func (s handoverStage) dial(port server.Port, greeting string) (net.Conn, <-chan string) {
	sockets := make(chan net.Conn, 1)
	near, far := net.Pipe()
	sockets <- far
	close(sockets)
	_ = s.server.ServePort(pipeListener{sockets: sockets}, port) // It ends after that one.
	lines := make(chan string, 100)
	go func() {
		defer close(lines)
		for replies := bufio.NewScanner(near); replies.Scan(); {
			lines <- replies.Text()
		}
	}()
	_, _ = fmt.Fprint(near, greeting)
	synctest.Wait()
	return near, lines
}

func everyClient(server.Client) bool { return true }

// The client is starved, and hangs up only 6 s after the announcement. It would resend a write that had run by then.
func TestANamedClientThatIsSlowToFollowHasNoWriteRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newHandoverStage(t)
		near, _ := s.dial(server.ClientPort, "CLIENT SETINFO LIB-NAME node-redis\r\nCLIENT SETNAME region=use\r\n")
		go s.handOver(everyClient, func() {})
		for range 6 {
			time.Sleep(time.Second)
			_, _ = fmt.Fprint(near, "INCR n\r\n")
		}
		_ = near.Close()
		time.Sleep(time.Minute)
		if writes := s.backend.writes.Load(); writes > 0 {
			t.Errorf("%d writes ran after the announcement", writes)
		}
	})
}

const goRedisGreeting = "CLIENT SETINFO LIB-NAME go-redis\r\n"

// One write is held, and the other comes after the hold. A plain client loses only a try, since its next connection may write.
func TestGoRedisWithoutANameThatIsSlowToFollowHasNoWriteRun(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := newHandoverStage(t)
			near, lines := s.dial(server.ClientPort, goRedisGreeting)
			<-lines
			began := time.Now()
			go s.handOver(everyClient, func() {})
			time.Sleep(delay)
			_, _ = fmt.Fprint(near, "INCR n\r\nONCE token INCR n\r\n")
			if line, open := <-lines; open || s.backend.writes.Load() > 0 {
				t.Errorf("after %v: a write ran, or got the reply %q", delay, line)
			}
			if held := time.Since(began); held <= lateAnswer {
				t.Errorf("after %v: it was held for only %v", delay, held)
			}
			s.dial(server.ClientPort, goRedisGreeting+"INCR n\r\n")
			if writes := s.backend.writes.Load(); writes != 1 {
				t.Errorf("after %v: with a new connection, %d writes ran", delay, writes)
			}
			time.Sleep(time.Minute)
		})
	}
}

// A script's redis-cli spells as go-redis 8 does, but would not send a dropped write again.
func TestAHeldWriteInLowerCaseIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newHandoverStage(t)
		go s.handOver(everyClient, func() {})
		time.Sleep(100 * time.Millisecond)
		_, lines := s.dial(server.ClientPort, "incr n\r\n")
		if line := <-lines; line != ":1" {
			t.Errorf("the reply is %q", line)
		}
		time.Sleep(time.Minute)
	})
}

const (
	askForMaster = "SENTINEL GET-MASTER-ADDR-BY-NAME use\r\n"

	// resending is how long a packet takes if it is lost twice.
	resending = (210 + 420) * time.Millisecond
)

// timeToHear returns how long after a switch a client learns of it, by asking again or by its subscription.
func (s handoverStage) timeToHear(greeting, way string) time.Duration {
	before := directoryOf(s.t, "usw-1 usw, euw-1 euw, use-1 use", nil)
	s.setDirectory(before)
	s.noteUse()
	time.Sleep(time.Minute)
	near, lines := s.dial(server.SentinelPort, greeting+way)
	s.setDirectory(directoryOf(s.t, "usw-1 usw, euw-1 euw, use-1 stopping", before))
	switched := time.Now()
	if strings.EqualFold(way, askForMaster) {
		_, _ = fmt.Fprint(near, way)
	}
	for line := range lines {
		if strings.Contains(line, "usw-1") {
			break
		}
	}
	return time.Since(switched)
}

// An answer that names the old master is lost just before the switch. If go-redis had heard of the new
// master by the time it arrives, it would hang up on that, and resend its writes in flight.
func TestGoRedisHearsOfANewMasterOnlyAfterALostAnswerHasArrived(t *testing.T) {
	for _, way := range []string{askForMaster, "SUBSCRIBE +switch-master\r\n"} {
		synctest.Test(t, func(t *testing.T) {
			s := newHandoverStage(t)
			if waited := s.timeToHear(goRedisGreeting, way); waited < resending || waited >= goRedisNotice {
				t.Errorf("%q: go-redis heard after %v", way, waited)
			}
			if waited := newHandoverStage(t).timeToHear("", way); waited > 0 {
				t.Errorf("%q: another client waited %v", way, waited)
			}
		})
	}
}

// go-redis 8 gives no name, and spells in lower case. It opens no connection without asking.
func TestOldGoRedisIsSentToANewMasterOnlyAfterALostAnswerHasArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ask := strings.ToLower(askForMaster)
		if waited := newHandoverStage(t).timeToHear("", ask); waited < resending || waited >= goRedisNotice {
			t.Errorf("go-redis 8 heard after %v", waited)
		}
		if waited := newHandoverStage(t).timeToHear("hello 2\r\nclient setinfo lib-name ioredis\r\n", ask); waited > 0 {
			t.Errorf("ioredis 6 waited %v", waited)
		}
	})
}

// It has hung up, and connects again when a late answer names the old master. It hangs up for good at the next
// answer, which may be a lost packet late as well, and would resend a write that had run by then.
func TestOldGoRedisThatALateAnswerBringsBackHasNoWriteRun(t *testing.T) {
	for _, drain := range []time.Duration{0, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := newHandoverStage(t)
			go s.handOver(everyClient, func() { time.Sleep(drain) })
			time.Sleep(drain + resending)
			near, _ := s.dial(server.ClientPort, "incr n\r\n")
			time.Sleep(lateAnswer - resending + 210*time.Millisecond)
			_ = near.Close()
			time.Sleep(time.Minute)
			if writes := s.backend.writes.Load(); writes > 0 {
				t.Errorf("after a drain of %v, %d writes ran", drain, writes)
			}
		})
	}
}

// The announcement comes 2 s late, as after a long drain. The longer hold must not make the write too late to run.
func TestAHeldWriteInLowerCaseIsAnsweredAfterALongDrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newHandoverStage(t)
		go s.handOver(everyClient, func() { time.Sleep(2 * time.Second) })
		time.Sleep(time.Millisecond)
		_, lines := s.dial(server.ClientPort, "incr n\r\n")
		if line := <-lines; line != ":1" {
			t.Errorf("the reply is %q", line)
		}
		time.Sleep(time.Minute)
	})
}

// If the WATCH ran during the longer hold, its EXEC would be refused.
func TestAWatchInLowerCaseWaitsOutTheLongerHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newHandoverStage(t)
		go s.handOver(everyClient, func() {})
		time.Sleep(lateAnswer)
		_, lines := s.dial(server.ClientPort, "watch n\r\n")
		sent := time.Now()
		if line := <-lines; strings.HasPrefix(line, "-") || time.Since(sent) < minNotice {
			t.Errorf("after %v, the reply is %q", time.Since(sent), line)
		}
		time.Sleep(time.Minute)
	})
}

// go-redis 8 subscribes as ioredis 5 does. If it has no other question open, a late answer is the last that it hears.
func TestOldGoRedisHearsOfANewMasterOnlyAfterALostAnswerHasArrived(t *testing.T) {
	knownbug.Shows(t, "late-news-repeats-go-redis-writes", "it heard after 0s", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			if waited := newHandoverStage(t).timeToHear("", "subscribe +switch-master\r\n"); waited < resending {
				t.Errorf("it heard after %v", waited)
			}
		})
	})
}

// The first packet of a connection is lost, so it opens when its client has already left for the new master.
func TestAGoRedisConnectionThatOpensJustAfterAHandoverIsEndedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newHandoverStage(t)
		s.directory.Store(directoryOf(t, "usw-1 usw, use-1 use, euw-1 euw", nil))
		s.noteUse()
		go s.yield("use", time.Now())
		time.Sleep(time.Second)
		for _, isLate := range []bool{true, false} {
			_, lines := s.dial(server.ClientPort, goRedisGreeting)
			<-lines
			for range 20 {
				time.Sleep(sweepInterval)
				s.dismissStrays(time.Now())
			}
			select {
			case <-lines:
				if !isLate {
					t.Error("the next connection was ended too")
				}
			default:
				if isLate {
					t.Error("the late connection is still open")
				}
			}
		}
	})
}
