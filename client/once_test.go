package client

import (
	"errors"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/fakeserver"
	"github.com/perchdb/perch/internal/protocol/once"
)

func TestTickLifetimeIsTheLogs(t *testing.T) {
	expect(t, once.Standard.Lifetime)(once.Tick(TickLifetime), nil)
}

// The first copy runs, its answer is lost, and its token is forgotten before the second comes.
func TestRetryKeepsItsTick(t *testing.T) {
	cluster := fakeserver.Start(t, "a")
	c := connect(t, cluster, Options{})
	cluster.Nodes[0].SetHook(func(_ []string, run func() string) string {
		reply := run()
		if cluster.Tick.CompareAndSwap(0, 40) {
			return "-UNKNOWN slow\r\n"
		}
		return reply
	})
	if _, err := c.IncrBy(t.Context(), "n", 1); !errors.Is(err, ErrUnknown) {
		t.Errorf("got %v, want ErrUnknown", err)
	}
	expect(t, int64(2))(c.IncrBy(t.Context(), "n", 1))
}

func TestWriteStartsOverIfTheClientsTickWasOld(t *testing.T) {
	cluster := fakeserver.Start(t, "a")
	c := connect(t, cluster, Options{})
	for i, tick := range []int64{40, 3} { // the second is a cluster restored from a backup
		cluster.Tick.Store(tick)
		expect(t, int64(i+1))(c.IncrBy(t.Context(), "n", 1))
	}
}

func TestCallersOwnTickIsNeverChanged(t *testing.T) {
	cluster := fakeserver.Start(t, "a")
	cluster.Tick.Store(7)
	c := connect(t, cluster, Options{})
	expect(t, Tick(7))(c.Tick(t.Context()))
	write := newCommand("INCRBY", "n", "1").Once("mine", 7)
	for range 2 {
		expect(t, Reply{Kind: Integer, Int: 1})(c.Run(t.Context(), write))
	}
	cluster.Tick.Store(40)
	if _, err := c.Run(t.Context(), write); !errors.Is(err, ErrUnknown) {
		t.Errorf("got %v, want ErrUnknown", err)
	}
}

func TestIdleClientKeepsItsTickFresh(t *testing.T) {
	cluster := fakeserver.Start(t, "a")
	c := connect(t, cluster, Options{})
	cluster.Tick.Store(5)
	c.conns[0].askForTick(time.Now().Add(tickInterval))
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if tick, _ := c.knownTick(); tick == 5 {
			return
		}
	}
	t.Error("the client did not learn the tick")
}

func TestLostReplyIsNotTakenForNoEffect(t *testing.T) {
	cluster := fakeserver.Start(t, "a")
	c := connect(t, cluster, Options{})
	cluster.Nodes[0].SetHook(func([]string, func() string) string { return "-REPLYLOST no room\r\n" })
	if _, err := c.IncrBy(t.Context(), "n", 1); !errors.Is(err, ErrUnknown) {
		t.Errorf("got %v, want ErrUnknown", err)
	}
}
