package edge

import (
	"testing"

	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/protocol/logid"
)

func TestAWriteInDoubtIsNotSentToAnotherLog(t *testing.T) {
	h := start(t, Options{})
	h.cluster.Log.Store(&logid.ID{Name: "prod", Cluster: 1})
	h.cluster.RecoverAt("lost")
	a := h.dial()
	a.say("AUTH game secret").expect("+OK")
	a.say("UNWATCH; SET k lost").expect("", "-UNKNOWN the write may or may not have taken effect: the cluster was restored")
	a.say("UNWATCH; GET k").expect("", "$-1")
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
