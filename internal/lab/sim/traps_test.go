package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func TestRestartedNodeRevealsNothingUnreleased(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		leader, others := w.cast()
		holder, restarted := others[0], others[1]
		starve(holder)
		leader.Send("SET k new")
		w.Run(100 * ms)
		restarted.restart()
		w.Await("it has a lease", 5*time.Second, restarted.Leased)
		w.Run(200 * ms)
		restarted.get("k")
		holder.get("k")
	})
}

func TestMultiKeyReadIsValidatedAgainAfterItsWait(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		leader, others := w.cast()
		holder := others[0]
		leader.Pin("a", holder.String()).Must()
		w.Run(100 * ms)
		hideReceipts(holder, others[1])
		leader.set("b", "new") // released, though not at the holder
		received := holder.Status().Received
		leader.Send("SET a new")
		for holder.Status().Received == received {
			w.Run(ms / 10)
		}
		holder.Send("MGET a b").Wait()
	})
}

func TestMultiKeyReadWaitsUntilEachOfItsKeysIsWritten(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		leader, others := w.cast()
		holder := others[0]
		slowUserAt(holder).hold("b", 400*ms)
		leader.set("b", "new") // carried out, though not at the holder
		leader.Send("SET a new")
		w.Run(15 * ms)
		holder.Send("MGET a b").Wait()
	})
}

// While the read waits for c, a and then b are written, and the holder can carry out only the second.
func TestMultiKeyReadPassesNoWriteThatComesBeforeOneThatItShows(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		holder := others[0]
		slow := slowUserAt(holder)
		slow.hold("c", 200*ms)
		slow.hold("x", 200*ms)
		read := holder.Send("MGET a b c")
		leader.Send("MSET a new x new").Wait()
		leader.set("b", "new")
		read.Wait()
	})
}

func TestMultiKeyReadNeedsAResponderForAllKeys(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		leader.Pin("b", leader.String()).Must()
		w.Run(100 * ms)
		starve(others[0])
		leader.set("b", "new")
		others[0].Send("MGET a b").Wait()
	})
}

func TestReadThroughTheLogWaitsForItsKeys(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		leader, others := w.cast()
		asked, responder := others[0], others[1]
		leader.Pin("a", leader.String()).Must()
		leader.Pin("b", responder.String()).Must()
		w.Run(100 * ms)
		hideReceipts(asked, responder)
		leader.set("b", "new")
		asked.Send("MGET a b").Wait()
	})
}

func TestReadThroughTheLogWaitsUntilItsKeysAreWritten(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		leader, others := w.cast()
		asked, responder := others[0], others[1]
		leader.Pin("a", leader.String()).Must()
		leader.Pin("b", responder.String()).Must()
		slowUserAt(asked).hold("b", time.Second)
		leader.set("b", "new")
		asked.Send("MGET a b").Wait()
	})
}

// The checker takes a token for one command, so the repeat here stays off the record.
func TestTokenOrdersItsWritesAsAKeyWould(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, _ := w.cast()
		slowUserAt(leader).hold("held", 300*ms)
		leader.Send("ONCE token SET held v")
		leader.submit(strings.Fields("ONCE token SET free v"), func([]byte, error) {})
		w.Run(2 * time.Second)
		leader.get("free")
	})
}

func TestTokenExpiresByTheLogAlone(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		hasty := others[0]
		hasty.process.machine.Once.Interval = 0 // as if its clock raced
		hasty.Send("ONCE token INCR n").Wait()
		w.Run(3 * time.Second)
		hasty.Send("ONCE token INCR n").Wait()

		leader.process.machine.Once.Interval = 0
		// It takes 30 ticks, and the leader proposes one in each round of chores, four a second.
		w.Await("the leader orders its expiry", 9*time.Second, func() bool { return hasty.process.machine.TokenBytes() == 0 })
	})
}

func TestPipelinedWritesBecomeVisibleInOrder(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, _ := blockWide(w)
		leader.Pipeline("SET wide first", "SET narrow second")
		w.Run(100 * ms)
		leader.get("narrow")
		w.Others(leader)[0].get("wide")
	})
}

func TestStreamIncludesEveryAcknowledgedWrite(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		done := slowUserAt(leader).hold("first", 500*ms)
		others[0].set("other", "second")
		if done() {
			w.Failf("the script did not hold up the first write")
		}
		leader.ReadStream()
		w.Await("the stream is read", 2*time.Second, func() bool { return w.probes["stream read"] > 0 })
	})
}

func TestWriteAppliesOnceThoughOrderedTwice(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		replay := w.record(sentBy(is[*wire.Submit], others[0]))
		others[0].Send("INCR n").Wait()
		others[0].Pause() // It would notice, and stop the run, before any client did.
		replay()
		w.Run(time.Second)
		leader.get("n")
		others[0].Crash()
	})
}

func TestHeldReadIsNotStarved(t *testing.T) {
	scenario(t, Options{Voters: 3, RoundTrip: 200 * ms}, func(w *World) {
		leader, others := w.cast()
		var read *Request
		w.After(300*ms, func() { read = others[0].Send("GET k") })
		hunt(leader, leader, "k")
		w.atMost("the read", time.Duration(read.Wait().Return-read.Call), w.Floor(w.Nodes()))
	})
}

// These keys of two users have the same gate.Hash.
const banKey, banTwin = "ban:42", "game:___________\xdf\xd4\x6d\xe9\x83\x90\x97\xdb\xc1\x43\x10\xfa\xa8\xeb\xed\x80"

// A user who could time its reads of the twin would learn when the other key is written.
func TestAWriteHoldsNoReadOfAKeyWithTheSameHash(t *testing.T) {
	const key, twin = banKey, banTwin
	if gate.Hash([]byte(key)) != gate.Hash([]byte(twin)) {
		t.Fatal("the two keys do not collide")
	}
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		feed := starve(others[0])
		write := leader.send("SET", key, "cheating")
		w.Run(100 * ms)
		reads := append(leader.Pipeline("GET "+twin, "GET "+twin), leader.send("MGET", twin, "other"))
		own := leader.send("GET", key)
		w.Run(100 * ms)
		if !all(reads, (*Request).OK) {
			w.Failf("too slow: reads of the twin wait for the other key's write: %v", reads)
		}
		if own.Answered {
			w.Failf("the script held up no write: %v", own)
		}
		feed()
		write.Wait()
	})
}

// A user keeps a key of its own busy, and reads it together with the twin. The read must
// not start its wait afresh because the other key was written meanwhile.
func TestAWriteProlongsNoReadOfAKeyWithTheSameHash(t *testing.T) {
	for name, commands := range map[string][]string{
		"MGET":     {"MGET game:busy " + banTwin},
		"pipeline": {"GET game:busy", "GET " + banTwin, "GET game:busy"},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{Voters: 3, RoundTrip: 200 * ms, Tuning: lenient}
			scenario(t, options, func(w *World) {
				w.Run(2 * time.Second)
				leader, _ := w.cast()
				leader.send("SET", banKey, "cheating")
				w.Run(30 * ms)
				leader.Send("SET game:busy 1")
				w.Run(30 * ms)
				reads := leader.Pipeline(commands...)
				w.Run(80 * ms)
				later := leader.Send("SET game:busy 2").Wait()
				if last := reads[len(reads)-1].Wait(); last.Return > later.Return-int64(50*ms) {
					w.Failf("too slow: %v waited for %v, which came after it", last, later)
				}
			})
		})
	}
}
