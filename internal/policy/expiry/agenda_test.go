package expiry

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const epoch = 1_800_000_000_000

// index stands in for the saved deadlines that are not closed.
type index struct {
	deadlines []int64 // in order
	searches  int
}

func (x *index) first(after, through int64) int64 {
	x.searches++
	if i, _ := slices.BinarySearch(x.deadlines, after+1); i < len(x.deadlines) && x.deadlines[i] <= through {
		return x.deadlines[i]
	}
	return 0
}

func (x *index) close(through int64) {
	x.deadlines = slices.DeleteFunc(x.deadlines, func(d int64) bool { return d <= through })
}

func mono(now int64) time.Duration { return time.Duration(now-epoch) * time.Millisecond }

// The leader looks 200 ms ahead each millisecond, for longer than the ring lasts.
func TestEveryDeadlineIsClosedWithinTwoSteps(t *testing.T) {
	for _, count := range []int{0, 10, 1000, 100_000} {
		var a Agenda
		var x index
		random := rand.New(rand.NewPCG(uint64(count), 1))
		const length, lead = 3 * span / 2, 200
		for range count {
			x.deadlines = append(x.deadlines, epoch+lookAhead+random.Int64N(length))
		}
		slices.Sort(x.deadlines)
		var closed int64
		closings, rounds := 0, 0
		for now := int64(epoch); now < epoch+length+lookAhead; now++ {
			if now%250 == 0 {
				x.close(closed)
				a.Review(now, mono(now), x.first)
				rounds++
			}
			if through := now + lead; through >= closed+Step && a.Next(closed, through) != 0 && a.Allows(through, mono(now)) {
				closed = through
				closings++
			}
			if late := x.first(closed, now+lead-2*Step); late != 0 {
				t.Fatalf("of %d deadlines, %d is not closed at %d", count, late-epoch, now-epoch)
			}
			x.searches--
		}
		if closings > 2*count || x.searches > rounds*40 {
			t.Errorf("%d deadlines took %d closings, and %d searches in %d rounds", count, closings, x.searches, rounds)
		}
	}
}

func TestANotedDeadlineIsFoundOnce(t *testing.T) {
	var a Agenda
	a.Review(epoch, 0, new(index).first)
	a.Note(epoch + 70)
	a.Note(epoch + span + 20) // The disk will have it in time.
	if got := a.Next(0, epoch+100); got != epoch+70 || a.Next(0, got-1) != 0 || a.Next(got, epoch+2*span) != 0 {
		t.Errorf("the next deadline is %d", got-epoch)
	}
	a.Review(epoch+5000, mono(epoch+5000), new(index).first)
	if got := a.Next(0, epoch+2*span); got != 0 {
		t.Errorf("a past deadline has come round again, at %d", got-epoch)
	}
}

func TestClosingsAreWithheldAfterAJumpUntilNoDeadlineIsLongPast(t *testing.T) {
	const year = 365 * 24 * 3600 * 1000
	var a Agenda
	x := &index{deadlines: []int64{epoch + 1000, epoch + 60_000}}
	a.Review(epoch+5000, 0, x.first)
	if !a.Withholds() {
		t.Error("a start finds a deadline long past, and yet closes it")
	}
	x.close(epoch + 1000)
	a.Review(epoch+5000, 0, x.first)
	if !a.Allows(epoch+5450, 0) || a.Allows(epoch+year, 0) {
		t.Error("the agenda does not allow just the present")
	}
	for range 2 {
		if a.Review(epoch+year, 0, x.first); a.Allows(epoch+year, 0) {
			t.Error("a jump is closed")
		}
	}
	a.Review(epoch+5000, 0, x.first)
	a.Review(epoch+90_000, 85*time.Second, x.first) // That is an outage, and no jump.
	if a.Withholds() || a.Next(0, epoch+90_000) == 0 {
		t.Error("a deadline that passed in an outage is not closed")
	}
}
