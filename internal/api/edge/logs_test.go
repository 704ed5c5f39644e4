package edge

import (
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/protocol/logid"
)

func TestAWriteInDoubtIsNotSentToAnotherLog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.cluster.Log.Store(&logid.ID{Name: "prod", Cluster: 1})
		h.cluster.RecoverAt("lost")
		a := h.dial()
		a.say("AUTH game secret").expect("+OK")
		a.say("UNWATCH; SET k lost").expect("", "-UNKNOWN the write may or may not have taken effect: the cluster was restored")
		a.say("UNWATCH; GET k").expect("", "$-1")
	})
}

func TestASubscriberEndsWithItsLog(t *testing.T) {
	for changes, cuts := range []int{0, 1} {
		heard := pushCounts{}
		f := &feed{sink: heard, subscribed: true, end: func() {}}
		f.interests.Add(notify.Channel, "bans")
		if err := f.followLog(uint64(changes)); heard[notify.Cut] != cuts {
			t.Errorf("after %d changes of the log it was cut %d times: %v", changes, heard[notify.Cut], err)
		}
	}
}

func TestAPopInDoubtFollowsARecovery(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for commands, replies := range map[string][]string{
			"BLPOP jobs 77":          {"$1", "1"},
			"UNWATCH; BLPOP jobs 77": {"", "$1", "1"},
			"TAGGED t BLPOP jobs 77": {"*2", "$1", "t", "$1", "1"},
		} {
			h := start(t, Options{})
			h.cluster.Log.Store(&logid.ID{Name: "prod", Cluster: 1})
			h.hook(func(args []string, run func() string) string {
				switch {
				case !slices.Contains(args, "BLPOP"):
					return run()
				case h.count(func(c *conn) bool { return c.upstream.LogChanges() == 0 }) > 0:
					h.cluster.Log.Store(&logid.ID{Name: "prod", Cluster: 1, Era: 1})
					return fakeserver.HangUp
				}
				return "$1\r\n1\r\n"
			})
			a := h.dial()
			a.say("AUTH game secret").expect("+OK")
			a.say(commands).expect(replies...)
		}
	})
}
