package edge

import (
	"io"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/protocol/drain"
)

func TestAnEdgeWithASuccessorLetsAPipelineArriveForNearlyAMinute(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const bursts = 55
		h := start(t, Options{})
		h.hook(agreeToAll)
		sender, idle := h.dial(), h.dial()
		idle.say("SET a 1").expect("+OK")
		h.Retire()
		for i := range bursts {
			sender.say("INCR n; INCR n")
			time.Sleep(time.Second)
			if isOpen := len(h.connections()) == 2; isOpen != (time.Duration(i+1)*time.Second < drain.MaxStall) {
				t.Fatalf("after %d s, the idle connection is open: %t", i+1, isOpen)
			}
		}
		sender.expect(slices.Repeat([]string{"+OK"}, 2*bursts)...)
	})
}

func TestAnEdgeWithASuccessorEndsAlthoughItsClientsAreBusy(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.hook(agreeToAll)
		a, began := h.dial(), time.Now()
		check(t, a.SetDeadline(began.Add(2*finishingTime)))
		a.say("PING").expect("+OK")
		h.Retire()
		for err := error(nil); err != io.EOF; time.Sleep(100 * time.Millisecond) {
			_, _ = io.WriteString(a, "PING\r\n")
			if _, err = a.in.ReadString('\n'); time.Since(began) > finishingTime+time.Second {
				t.Fatalf("it is still served, or has failed: %v", err)
			}
		}
	})
}

// An application's own token is dated by the tick that the edge knew before it arrived.
func TestAnEdgeWithASuccessorGoesOnDatingItsInput(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		var stated atomic.Int64
		h.hook(func(args []string, run func() string) string {
			if i := slices.Index(args, "TICK"); i >= 0 {
				tick, _ := strconv.ParseInt(args[i+1], 10, 64)
				stated.Store(tick)
			}
			return agreeToAll(args, run)
		})
		a := h.dial()
		a.say("PING").expect("+OK")
		h.Retire()
		h.cluster.Tick.Store(10 * firstTick)
		time.Sleep(3 * time.Second)
		if a.say("XLEN; ONCE token SET a 1").expect("+OK", "+OK"); stated.Load() < 9*firstTick {
			t.Errorf("its tick is %d", stated.Load())
		}
	})
}

// Its bytes are those of a pool's connection, so the stop ends it.
func TestAStopKeepsAPatientClientFromResendingAPipelineOfReads(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.hook(agreeToAll)
		a := h.dialAs("go-redis 9.24.0 timeout=1m")
		a.say("INCR n").expect("+OK")
		h.stop()
		for range 100 {
			_, _ = io.WriteString(a, "GET n\r\n")
			time.Sleep(100 * time.Millisecond)
		}
		if replies, _ := io.ReadAll(a.in); !strings.HasSuffix(string(replies), "in the middle of a pipeline\r\n") {
			t.Errorf("its replies end in %q", replies[max(len(replies)-100, 0):])
		}
	})
}
