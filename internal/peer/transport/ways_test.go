package transport

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func idlePeer(t *testing.T) *peer {
	transport := &Transport{ctx: t.Context(), pump: newPump(nil), opts: Options{Log: slog.New(slog.DiscardHandler)}}
	return transport.newPeer("b", "")
}

func TestASessionOutlastsAShortCutAndNoOtherSilence(t *testing.T) {
	for name, c := range map[string]struct {
		silent  time.Duration
		resends bool
		redial  error // nil if the connection has not broken
		lasts   bool
	}{
		"a paused peer":                     {silent: 3 * time.Second},
		"a cut that TCP is about to notice": {silent: 3 * time.Second, resends: true, lasts: true},
		"a cut":                             {silent: 3 * time.Second, redial: os.ErrDeadlineExceeded, lasts: true},
		"a long cut":                        {silent: 11 * time.Second, redial: os.ErrDeadlineExceeded},
		"a dead peer":                       {silent: 3 * time.Second, redial: syscall.ECONNREFUSED},
	} {
		peer := idlePeer(t)
		p, control := peer.path, peer.links[wire.ControlLane]
		p.connect(destination{})
		bringToWork(t, p)
		session := p.out
		control.losses.noteWrite(&congestion{read: func() sendState { return sendState{repairing: c.resends} }})
		if c.redial != nil {
			p.disconnect()
			control.noteFailure(c.redial)
		}
		p.resolveDoubt(p.overdueAt + c.silent)
		if lasts := p.out == session; lasts != c.lasts {
			t.Errorf("with %s, the session lasts: %v", name, lasts)
		}
	}
}

// bringToWork has a path's first probe answered, and returns its other end.
func bringToWork(t *testing.T, p *path) *datagram.Path {
	other := datagram.NewPath(datagramLanes)
	now := p.pump.now()
	if err := cmp.Or(other.StartReceiving(p.offer.Secret), p.state.StartReceiving(other.StartSending(now))); err != nil {
		t.Fatal(err)
	}
	for _, ends := range [][2]*datagram.Path{{p.state, other}, {other, p.state}} {
		var batch datagram.Batch
		ends[0].Flush(now, &batch)
		ends[1].Receive(batch.Data, now)
	}
	if !p.state.Works() {
		t.Fatal("the path does not work")
	}
	return other
}

func TestOnlyANodesOwnReportsReplaceEachOther(t *testing.T) {
	for m, want := range map[*wire.Message]bool{
		{Body: &wire.Report{}}:           false,
		{Body: &wire.Report{}, Via: "c"}: true,
		{Body: &wire.Grant{}}:            true,
	} {
		if got := outlastsReports(m); got != want {
			t.Errorf("%+v outlasts a report: %v", m, got)
		}
	}
}

func TestAHeavyLogGoesBothWaysOnlyToAPeerThatRuns(t *testing.T) {
	for _, runs := range []bool{false, true} {
		onRigs(t, fmt.Sprint(runs), func(t *testing.T, r *rig) {
			r.out = losing(1, 0)
			r.state.Write(int(wire.LogLane), make([]byte, heavyFlight))
			for end := time.Now().Add(r.roundTrip + 100*time.Millisecond); time.Now().Before(end); r.run(copyInterval) {
				if runs {
					r.peer.pulse.note(r.pump.now())
				}
			}
			if got := r.peer.links[wire.LogLane].outbox.way; r.way() != byBoth || (got == byBoth) != runs {
				t.Errorf("the path's way is %d, and the log's %d", r.way(), got)
			}
		})
	}
}
