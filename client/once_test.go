package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/protocol/once"
)

func TestTickLifetimeIsTheLogs(t *testing.T) {
	expect(t, once.Standard.Lifetime)(once.Tick(TickLifetime), nil)
}

// The first copy runs, its answer is lost, and its token is forgotten before the second comes.
func TestRetryKeepsItsTick(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
	})
}

func TestWriteStartsOverIfTheClientsTickWasOld(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a")
		c := connect(t, cluster, Options{})
		for i, tick := range []int64{40, 3} { // the second is a cluster restored from a backup
			cluster.Tick.Store(tick)
			expect(t, int64(i+1))(c.IncrBy(t.Context(), "n", 1))
		}
	})
}

func TestCallersOwnTickIsNeverChanged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
	})
}

func TestIdleClientKeepsItsTickFresh(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a")
		c := connect(t, cluster, Options{})
		cluster.Tick.Store(5)
		c.conns()[0].askForTick(time.Now().Add(maxTickInterval))
		for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			if tick, _ := c.KnownTick(); tick == 5 {
				return
			}
		}
		t.Error("the client did not learn the tick")
	})
}

func TestLostReplyIsNotTakenForNoEffect(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a")
		c := connect(t, cluster, Options{})
		cluster.Nodes[0].SetHook(func([]string, func() string) string { return "-REPLYLOST no room\r\n" })
		if _, err := c.IncrBy(t.Context(), "n", 1); !errors.Is(err, ErrUnknown) {
			t.Errorf("got %v, want ErrUnknown", err)
		}
	})
}

// These errors speak only of the copy that got them, and leave the token unused.
func TestErrorOfOneCopyIsNotTakenForNoEffect(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, refusal := range []string{
			"-ERR the command's values grew while it was on its way, and it had no effect: send it again\r\n",
			"-ERR the script was more work than this node had set aside for it, and had no effect: send it again\r\n",
			"-ERR the script had no effect: it needs the time, and too few of the voters' clocks are seen to agree: send it again\r\n",
			"-NOPERM User game has no permissions to write the 'n' key\r\n",
		} {
			cluster := fakeserver.Start(t, "a")
			c := connect(t, cluster, Options{})
			var copies atomic.Int32
			cluster.Nodes[0].SetHook(func(_ []string, run func() string) string {
				switch copies.Add(1) {
				case 1:
					return "-UNKNOWN slow\r\n" // and so it may run at any later time
				case 2:
					return refusal
				}
				return run()
			})
			if _, err := c.IncrBy(t.Context(), "n", 1); err != nil && !errors.Is(err, ErrUnknown) {
				t.Errorf("the first copy may yet run, but the client says: %v", err)
			}
		}
	})
}

func TestTickOfALeftoverNodeIsIgnoredOnceTheLogRefusesIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		restored, lost := fakeserver.Start(t, "a"), fakeserver.Start(t, "b")
		restored.Tick.Store(3)
		lost.Tick.Store(4000)
		lost.Nodes[0].Unleased.Store(true)
		c, err := New(t.Context(), Options{Dial: bubble.NetworkOf(t).Local.Dial, Addrs: append(restored.Addrs(), lost.Addrs()...), Region: "a", Timeout: time.Second})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		for i := range int64(3) {
			c.conns()[len(c.conns())-1].noteTick("4000")
			expect(t, i+1)(c.IncrBy(t.Context(), "n", 1))
		}
	})
}

func TestTheFloorPassesWritesThatAreAnsweredOrGivenUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a")
		c := connect(t, cluster, Options{})
		ctx, giveUp := context.WithCancel(t.Context())
		cluster.Nodes[0].SetHook(func(args []string, run func() string) string {
			if slices.Contains(args, "stuck") {
				giveUp()
				return fakeserver.Withhold
			}
			return run()
		})
		if _, err := c.IncrBy(ctx, "stuck", 1); !errors.Is(err, ErrUnknown) {
			t.Fatalf("got %v, want ErrUnknown", err)
		}
		for last := int64(2); ; last++ { // The client looks for ended contexts only now and then.
			expect(t, last-1)(c.IncrBy(t.Context(), "n", 1))
			if floors := slices.Collect(maps.Values(cluster.Floors())); slices.Equal(floors, []int64{last}) {
				return
			} else if last == 1000 {
				t.Fatalf("the floors are %v", floors)
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}

// Any client of the same user can read a session's name in the stream.
func TestAClientLeavesASessionWhoseFloorAnotherHasRaised(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a")
		c := connect(t, cluster, Options{})
		expect(t, int64(1))(c.IncrBy(t.Context(), "n", 1))
		for session := range cluster.Floors() {
			cluster.RaiseFloor(session, 1<<40)
		}
		if _, err := c.IncrBy(t.Context(), "n", 1); !errors.Is(err, ErrUnknown) {
			t.Errorf("got %v, want ErrUnknown", err)
		}
		expect(t, int64(2))(c.IncrBy(t.Context(), "n", 1))
	})
}
