package sentinel

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/protocol/profile"
)

// The client hears of the hand-back only later than any write here. It would then hang up, and resend its pipeline.
func TestAHandBackRunsNoWriteOfAnUnnamedFollowerThatStallsOrIsSlow(t *testing.T) {
	for library, greeting := range map[profile.Resender]string{
		profile.GoRedis:    "hello 2\r\n",
		profile.OldGoRedis: "",
		profile.NodeRedis:  "CLIENT SETINFO LIB-NAME node-redis\r\nCLIENT SETINFO LIB-VER 6.4.0\r\n",
	} {
		for _, listensHere := range []bool{true, false} {
			onStage(t, "usw-1", func(t *testing.T, s *stage) {
				s.standIn()
				if listensHere {
					s.dial(server.SentinelPort, greeting+"subscribe +switch-master\r\n")
				} else {
					s.edit(func() { s.status.Peers[0].Listing.Unnamed = uint32(library) })
				}
				stalled, _ := s.dial(server.ClientPort, greeting+"incr n\r\n")
				slow, _ := s.dial(server.ClientPort, greeting+"incr n\r\n")
				plain, _ := s.dial(server.ClientPort, "INCR n\r\n")
				s.silence("use-1", false)
				time.Sleep(homeTime + 500*time.Millisecond)
				if !s.writesAtOnce(stalled) {
					t.Fatal("a write waits before the hand-back")
				}
				s.RequestHome()
				time.Sleep(100 * time.Millisecond)
				if s.writes(stalled) {
					t.Errorf("%q: the first part of a pipeline ran", greeting)
				}
				time.Sleep(500 * time.Millisecond)
				if s.masterOf("use") != "use-1" {
					t.Fatalf("%q: the master is %s", greeting, s.masterOf("use"))
				}
				if returned, _ := s.dial(server.ClientPort, greeting+"ping\r\n"); !s.writes(returned) || !s.writes(plain) {
					t.Errorf("%q: a plain client cannot write", greeting)
				}
				time.Sleep(500 * time.Millisecond)
				if s.writes(slow) {
					t.Errorf("%q: a write ran 6.5 s after the news", greeting)
				}
			})
		}
	}
}

func TestAHandBackSparesALibraryWhoseFollowersAllHaveNames(t *testing.T) {
	onStage(t, "usw-1", func(t *testing.T, s *stage) {
		s.standIn()
		s.dial(server.SentinelPort, "hello 2 setname region=use\r\nsubscribe +switch-master\r\n")
		s.dial(server.SentinelPort, "hello 2\r\nping\r\n")
		plain, _ := s.dial(server.ClientPort, "hello 2\r\nincr n\r\n")
		s.silence("use-1", false)
		time.Sleep(time.Minute)
		s.RequestHome()
		time.Sleep(time.Second)
		during, after := s.writes(plain), s.writes(plain)
		if !during || !after || s.masterOf("use") != "use-1" {
			t.Errorf("the master is %s, or the connection was closed", s.masterOf("use"))
		}
	})
}

func (s *stage) writesAtOnce(socket io.Writer) bool {
	before := s.backend.writes.Load()
	_, _ = fmt.Fprint(socket, "INCR n\r\n")
	time.Sleep(time.Millisecond)
	return s.backend.writes.Load() > before
}
