package sentinel

import (
	"context"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/master"
)

func TestTheFirstQuestionNamesEveryMasterInTheLog(t *testing.T) {
	onStage(t, "euw-1", func(t *testing.T, s *stage) {
		time.Sleep(time.Minute)
		if s.masterOf("use") != "" {
			t.Error("a master was named although no client has asked")
		}
		s.expect("MASTERS", "*3 *22 name euw ip euw-1...")
		if s.masterOf("use") != "use-1" || s.masterOf("usw") != "usw-1" {
			t.Errorf("the record is %v", s.logged)
		}
	})
}

func TestASentinelHoldsItsAnswerBackBetweenTwoMasters(t *testing.T) {
	for state, listed := range map[master.State]string{master.Closing: "*3", master.Vacant: "*2"} {
		onStage(t, "euw-1", func(t *testing.T, s *stage) {
			s.expect("GET-MASTER-ADDR-BY-NAME use", "*2 use-1 6401")
			s.seat("use", "use-1", state)
			time.Sleep(200 * time.Millisecond)
			s.expect("MASTERS", listed+" *22 name euw...")
			s.expect("REPLICAS use", "*1 *22 name use-1:6501...")
			time.AfterFunc(2*time.Second, func() { s.seat("use", "usw-1", master.Seated) })
			s.expect("GET-MASTER-ADDR-BY-NAME use", "*2 usw-1 6401")
		})
	}
}

// The master may fail meanwhile, and only an error or a closed connection sends a client to another sentinel.
func TestASentinelThatIsCutOffNamesNoMaster(t *testing.T) {
	onStage(t, "euw-1", func(t *testing.T, s *stage) {
		s.expect("GET-MASTER-ADDR-BY-NAME use", "*2 use-1 6401")
		_, events := s.dial(server.SentinelPort, "SUBSCRIBE +switch-master\r\n")
		s.cut(true)
		time.Sleep(master.Validity)
		s.expect("GET-MASTER-ADDR-BY-NAME use", "-LOADING...")
		s.expect("MASTER use", "-LOADING...")
		s.expect("REPLICAS use", "-LOADING...")
		s.expect("MASTERS", "*0")
		time.Sleep(master.AbandonAfter)
		if text, open := readRest(events); open || strings.Contains(text, "message") {
			t.Errorf("the subscriber got %q, and its connection is open: %t", text, open)
		}
		s.cut(false)
		time.Sleep(time.Second)
		s.expect("GET-MASTER-ADDR-BY-NAME use", "*2 use-1 6401")
	})
}

// It lists itself, for want of a better node. go-redis would ask no other sentinel while its connections last.
func TestANodeThatIsCutOffSendsItsReadersAwayThoughNoPeerWasServing(t *testing.T) {
	onStage(t, "use-1", func(t *testing.T, s *stage) {
		s.expect("GET-MASTER-ADDR-BY-NAME use", "*2 use-1 6401")
		_, named := s.dial(server.ReplicaPort, "CLIENT SETNAME region=use\r\n")
		_, unnamed := s.dial(server.ReplicaPort, "PING\r\n")
		s.edit(func() {
			for _, p := range s.status.Peers {
				p.Listing.Serving = false
			}
		})
		s.cut(true)
		time.Sleep(10 * time.Second)
		for _, replies := range []<-chan string{named, unnamed} {
			if text, open := readRest(replies); open {
				t.Errorf("the reader that got %q is still connected", text)
			}
		}
	})
}

func readRest(lines <-chan string) (text string, open bool) {
	for {
		select {
		case line, open := <-lines:
			if !open {
				return text, false
			}
			text += line + " "
		default:
			return text, true
		}
	}
}

// ioredis subscribes at several sentinels once it has found the new master, and hangs up at any news of one.
func TestLateNewsGoesOnlyToThoseWhoCannotHaveHeardIt(t *testing.T) {
	onStage(t, "euw-1", func(t *testing.T, s *stage) {
		s.expect("GET-MASTER-ADDR-BY-NAME use", "*2 use-1 6401")
		_, early := s.dial(server.SentinelPort, "SUBSCRIBE +switch-master\r\n")
		time.Sleep(time.Second)
		s.cut(true)
		s.seat("use", "usw-1", master.Seated)
		time.Sleep(time.Second)
		_, late := s.dial(server.SentinelPort, "SUBSCRIBE +switch-master\r\n")
		s.cut(false)
		time.Sleep(time.Second)
		const news = "use use-1 6401 usw-1 6401"
		if text, _ := readRest(early); !strings.Contains(text, news) {
			t.Errorf("the early subscriber got %q", text)
		}
		if text, _ := readRest(late); strings.Contains(text, news) {
			t.Errorf("the late subscriber got %q", text)
		}
	})
}

func TestNewsThatHasWaitedIsNotSent(t *testing.T) {
	onStage(t, "euw-1", func(t *testing.T, s *stage) {
		subscriber := s.Open()
		defer subscriber.Close()
		expect(t, subscriber, resp.V2, "SUBSCRIBE +switch-master", "*3 subscribe...")
		time.Sleep(time.Second)
		s.seat("use", "usw-1", master.Seated)
		time.Sleep(2 * time.Second)
		if text, complete := received(subscriber, resp.V2); text != "" || complete {
			t.Errorf("the subscriber got %q, and keeps its connection: %t", text, complete)
		}
	})
}

func TestAMasterThatIsCutOffStartsNoWrite(t *testing.T) {
	onStage(t, "use-1", func(t *testing.T, s *stage) {
		s.expect("GET-MASTER-ADDR-BY-NAME use", "*2 use-1 6401")
		reader, _ := s.dial(server.ClientPort, "PING\r\n")
		writer, replies := s.dial(server.ClientPort, "INCR n\r\n")
		s.cut(true)
		time.Sleep(master.Validity)
		if s.writes(writer) {
			t.Error("a write started")
		}
		time.Sleep(2 * time.Second)
		if _, open := readRest(replies); open {
			t.Error("the writer is not sent away")
		}
		meanwhile, _ := s.dial(server.ClientPort, "PING\r\n")
		s.seat("use", "use-1", master.Vacant)
		s.seat("use", "usw-1", master.Seated)
		s.cut(false)
		if s.writes(reader) || s.writes(meanwhile) {
			t.Error("a connection from before the news has written")
		}
		if later, _ := s.dial(server.ClientPort, "PING\r\n"); !s.writes(later) {
			t.Error("a new connection cannot write")
		}
	})
}

// A majority that is slow to give the node up goes on sending it clients. redis-py asks no sentinel while its connection lasts.
func TestAMasterThatIsCutOffSendsLateWritersAwayToo(t *testing.T) {
	onStage(t, "use-1", func(t *testing.T, s *stage) {
		s.expect("GET-MASTER-ADDR-BY-NAME use", "*2 use-1 6401")
		s.cut(true)
		time.Sleep(2*master.AbandonAfter + time.Second)
		writer, replies := s.dial(server.ClientPort, "PING\r\n")
		for range 4 {
			if s.writes(writer) {
				t.Error("a write started")
			}
		}
		if text, open := readRest(replies); open {
			t.Errorf("the writer that got %q is still connected", text)
		}
	})
}

// A plain client would send the write again too, only later than a successor may be named.
func TestANodeThatIsCutOffAnswersItsWritesInTime(t *testing.T) {
	for asked, limit := range map[bool]time.Duration{true: master.AnswerWithin, false: 2900 * time.Millisecond} {
		onStage(t, "use-1", func(t *testing.T, s *stage) {
			if asked {
				s.expect("GET-MASTER-ADDR-BY-NAME use", "*2 use-1 6401")
			}
			s.backend.hangs.Store(true)
			_, replies := s.dial(server.ClientPort, "INCR n\r\n")
			s.cut(true)
			time.Sleep(limit)
			if text, _ := readRest(replies); !strings.HasPrefix(text, "-UNKNOWN") {
				t.Errorf("after %v, the client has %q", limit, text)
			}
		})
	}
}

// standIn makes the stage's node the master of use, whose own node is away.
func (s *stage) standIn() {
	s.expect("GET-MASTER-ADDR-BY-NAME use", "*2 use-1 6401")
	s.silence("use-1", true)
	time.Sleep(time.Second)
	s.seat("use", "usw-1", master.Seated)
	time.Sleep(time.Second)
}

func TestAStandInHandsNamedClientsBackByItself(t *testing.T) {
	onStage(t, "usw-1", func(t *testing.T, s *stage) {
		earlier, _ := s.dial(server.ClientPort, "INCR n\r\n")
		s.standIn()
		own, _ := s.dial(server.ClientPort, "CLIENT SETNAME region=usw\r\nINCR n\r\n")
		guest, _ := s.dial(server.ClientPort, "CLIENT SETNAME region=use\r\nINCR n\r\n")
		s.silence("use-1", false)
		time.Sleep(homeTime + 3*time.Second)
		if s.masterOf("use") != "use-1" || s.writes(guest) || !s.writes(own) || !s.writes(earlier) {
			t.Errorf("the master is %s, or the wrong connections were closed", s.masterOf("use"))
		}
	})
}

func TestAStandInWithUnnamedWritersWaitsForTheOperatorAndEverySentinel(t *testing.T) {
	onStage(t, "usw-1", func(t *testing.T, s *stage) {
		s.standIn()
		unnamed, _ := s.dial(server.ClientPort, "INCR n\r\n")
		s.silence("use-1", false)
		wantObstacle := func(want string) {
			t.Helper()
			standings, _ := s.Standings()
			if got := standings[1]; got.Node != "usw-1" || !strings.Contains(got.Obstacle, want) {
				t.Fatalf("the standing is %+v", got)
			}
		}
		request := func() {
			for range 12 {
				s.RequestHome()
				time.Sleep(500 * time.Millisecond)
			}
		}
		time.Sleep(time.Minute)
		wantObstacle("perch master home")
		s.silence("euw-1", true)
		request()
		wantObstacle("euw-1 is not serving")
		s.silence("euw-1", false)
		request()
		if s.masterOf("use") != "use-1" || !s.writes(unnamed) {
			t.Errorf("the master is %s, or the connection was closed", s.masterOf("use"))
		}
	})
}

// A client that listens to that sentinel would hear when it wakes, and hang up on its writes.
func TestAHandBackClosesItsConnectionsIfASentinelFreezesInIt(t *testing.T) {
	onStage(t, "usw-1", func(t *testing.T, s *stage) {
		s.standIn()
		unnamed, _ := s.dial(server.ClientPort, "INCR n\r\n")
		s.silence("use-1", false)
		time.Sleep(time.Minute)
		s.RequestHome()
		time.Sleep(time.Second)
		s.silence("euw-1", true)
		time.Sleep(5 * time.Second)
		if s.masterOf("use") != "use-1" || s.writes(unnamed) {
			t.Errorf("the master is %s, or a write has started", s.masterOf("use"))
		}
	})
}

// The port closes next, and the successor then takes the node for dead.
func TestAMasterThatStopsWhileItIsCutOffFirstAnswersItsWrites(t *testing.T) {
	onStage(t, "use-1", func(t *testing.T, s *stage) {
		s.expect("GET-MASTER-ADDR-BY-NAME use", "*2 use-1 6401")
		s.cut(true)
		time.Sleep(800 * time.Millisecond)
		s.backend.hangs.Store(true)
		_, replies := s.dial(server.ClientPort, "INCR n\r\n")
		s.Withdraw()
		if text, _ := readRest(replies); !strings.HasPrefix(text, "-UNKNOWN") {
			t.Errorf("the client has %q", text)
		}
	})
}

func TestAMasterThatCannotServeLeaves(t *testing.T) {
	for _, sittingOut := range []bool{false, true} {
		onStage(t, "use-1", func(t *testing.T, s *stage) {
			s.expect("GET-MASTER-ADDR-BY-NAME use", "*2 use-1 6401")
			s.cut(true) // That time does not count.
			time.Sleep(yieldTime)
			s.cut(false)
			s.edit(func() { s.status.Ready, s.status.SittingOut = false, sittingOut })
			time.Sleep(yieldTime - 200*time.Millisecond)
			s.expect("GET-MASTER-ADDR-BY-NAME use", "*2 use-1 6401")
			time.Sleep(3 * time.Second)
			if stays := s.masterOf("use") == "use-1"; stays != sittingOut {
				t.Errorf("sitting out: %t; it stays: %t", sittingOut, stays)
			}
		})
	}
}

func TestAMasterThatStopsListsItsReplicaPortUntilItHasASuccessor(t *testing.T) {
	onStage(t, "use-1", func(t *testing.T, s *stage) {
		s.expect("GET-MASTER-ADDR-BY-NAME use", "*2 use-1 6401")
		writer, _ := s.dial(server.ClientPort, "INCR n\r\n")
		time.AfterFunc(time.Second, func() { s.expect("REPLICAS use", "*1 *22 name use-1:6501...") })
		began := time.Now()
		s.Withdraw()
		if took := time.Since(began); s.masterOf("use") != "usw-1" || took > drain.OpenFor+time.Second || s.writes(writer) {
			t.Errorf("after %v, the master is %s, or a write has started", took, s.masterOf("use"))
		}
		s.expect("REPLICAS use", "*1 *22 name usw-1:6501...")
	})
}

func TestANodeWithoutSentinelClientsOrSuccessorsStopsAtOnce(t *testing.T) {
	for _, asked := range []bool{false, true} {
		onStage(t, "use-1", func(t *testing.T, s *stage) {
			if asked {
				s.expect("GET-MASTER-ADDR-BY-NAME use", "*2 use-1 6401")
				s.cut(true)
				time.Sleep(time.Minute)
			}
			began := time.Now()
			if s.Withdraw(); time.Since(began) > minNotice+lookInterval {
				t.Errorf("it took %v", time.Since(began))
			}
		})
	}
}

// It has restarted on its disk after its removal, and hears nobody. It may learn of that late.
func TestARemovedNodeNamesNoMaster(t *testing.T) {
	for _, knows := range []bool{false, true} {
		onStage(t, "use-1", func(_ *testing.T, s *stage) {
			s.cut(true)
			s.edit(func() { s.status.Outsider = knows })
			time.Sleep(time.Minute)
			for range 10 {
				s.expect("SENTINELS use", "-LOADING...")
				s.expect("GET-MASTER-ADDR-BY-NAME use", "-LOADING...")
				time.Sleep(time.Second)
			}
		})
	}
}

// Each step is what one dial meets: a refusal, or a connection that then ends in some way.
func TestAVigilTakesOnlyACloseAndThenARefusalForDeath(t *testing.T) {
	for steps, want := range map[string]bool{
		"closed refused": true, "closed reset refused refused": true,
		"refused": false, "reset refused": false, "closed refused open": false, "closed timeout refused": false,
	} {
		synctest.Test(t, func(t *testing.T) {
			rest := strings.Fields(steps)
			dial := func(ctx context.Context, _ string) (net.Conn, error) {
				if len(rest) == 0 {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				step := rest[0]
				rest = rest[1:]
				near, far := net.Pipe()
				switch step {
				case "refused":
					return nil, syscall.ECONNREFUSED
				case "timeout":
					time.Sleep(idleDialInterval)
					return nil, os.ErrDeadlineExceeded
				case "closed":
					return near, far.Close()
				case "reset":
					return near, near.SetDeadline(time.Now())
				}
				return near, nil
			}
			all := vigils{dial: dial}
			all.keepOnly(t.Context(), []string{"master"})
			time.Sleep(time.Minute)
			if all.hasDied("master") != want {
				t.Errorf("after %s, it should be %t that it has died", steps, want)
			}
		})
	}
}

// The removal that was to follow has been refused, or its command has died.
func TestAMasterThatWasAskedToLeaveIsWillingAgainLater(t *testing.T) {
	onStage(t, "use-1", func(t *testing.T, s *stage) {
		s.expect("GET-MASTER-ADDR-BY-NAME use", "*2 use-1 6401")
		writer, _ := s.dial(server.ClientPort, "INCR n\r\n")
		s.RequestLeave()
		time.Sleep(drain.OpenFor + time.Second)
		if s.masterOf("use") != "usw-1" || s.writes(writer) {
			t.Errorf("the master is %s, or a write has started", s.masterOf("use"))
		}
		if len(s.Regions()) > 0 || !s.Listing().Stopping {
			t.Errorf("it has a region, or would take one: %+v", s.Listing())
		}
		s.expect("REPLICAS use", "*1 *22 name usw-1:6501...")
		time.Sleep(leaveRequestTime)
		s.expect("REPLICAS use", "*1 *22 name use-1:6501...")
		later, _ := s.dial(server.ClientPort, "PING\r\n")
		if s.Listing().Stopping || !s.writes(later) {
			t.Error("it still takes no region, or no write")
		}
	})
}
