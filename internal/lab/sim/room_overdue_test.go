package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

// readBriefKeysOnFullDisks has room fall to where expiry waits, and then reads each key that is due.
func readBriefKeysOnFullDisks(w *World) (leader *Node, refused int) {
	leader, _ = w.cast()
	due := storeBriefKeys(leader)
	setRoom(machine.Low, w.Nodes()...)
	w.Run(due + time.Second - w.Now())
	for i := range briefKeys {
		leader.onLoop(fromWrites, func(p *process) {
			p.replica.Read(offender.Meter(p.encode([]string{"GET", briefKey(i)}, 0)), 0, func(reply []byte, err error) {
				if err != nil {
					refused++
				} else if string(reply) != "_\r\n" {
					w.Failf("wrong answer: an overdue key was read as %q", reply)
				}
			})
		})
		w.Run(ms)
	}
	w.Run(3 * time.Second)
	return leader, refused
}

func TestReadsOfOverdueKeysLeaveTheLastRoomToDeletions(t *testing.T) {
	takesLong(t)
	withAndWithoutClosings(t, Options{Voters: 3, RoundTrip: 20 * ms}, readsMustLeaveTheLastRoom)
}

func TestReadsOfOverdueKeysNeedRoomAtLevelOne(t *testing.T) {
	takesLong(t)
	playSeeds(t, 1, Options{Voters: 3, RoundTrip: 20 * ms}, func(w *World) {
		w.cast()
		w.rollAndRaise()
		w.mustBeAtLevel(1)
		readsMustLeaveTheLastRoom(w)
	})
}

func readsMustLeaveTheLastRoom(w *World) {
	leader, _ := readBriefKeysOnFullDisks(w)
	if ended := briefKeys - briefKeysLeft(leader); ended > 600 {
		w.Failf("unbounded: reads ended %d kB of keys on disks with no room for that", ended)
	}
	setRoom(machine.Ample, w.Nodes()...)
}

func TestFullDisksAnswerReadsOfOverdueKeys(t *testing.T) {
	takesLong(t)
	withAndWithoutClosings(t, Options{Voters: 3, RoundTrip: 20 * ms}, func(w *World) {
		if _, refused := readBriefKeysOnFullDisks(w); refused > 0 {
			w.Failf("no progress: %d reads were refused", refused)
		}
		setRoom(machine.Ample, w.Nodes()...)
	})
}
