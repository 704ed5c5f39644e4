package admission

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/sys/awake"
)

const flight = 16 << 20

func TestOrdinaryWritesHaveNoExcess(t *testing.T) {
	if small, large := Excess(3000, 100), Excess(7<<20, 1<<20); small+large != 0 {
		t.Errorf("a small write has %d, and a large SET %d", small, large)
	}
}

func TestWorkDoneElsewhereFillsTheWindowUntilItIsRepaid(t *testing.T) {
	s := NewAccounts(flight)
	a, other := s.Open(1, 100), s.Open(2, 100)
	s.Charge(1, repayRate/2, 100)
	if s.Fits(a, 1) || !s.Fits(other, 1) {
		t.Error("the debt holds up the wrong user")
	}
	if s.Age(awake.Time(time.Second)); !s.Fits(a, 100*flight) {
		t.Error("a command larger than the window cannot go alone")
	}
	if a.Reserve(100 * flight); s.Fits(a, 1) {
		t.Error("it does not go alone")
	}
}

func TestOnlyAUserWithFarLessLoadIsLight(t *testing.T) {
	s := NewAccounts(flight)
	expect := func(when string, want ...bool) {
		t.Helper()
		for user, light := range want {
			if s.IsLight(User(user)) != light || s.Heavy().Spares(User(user)) != light {
				t.Errorf("%s: user %d should be light: %t", when, user, light)
			}
		}
	}
	expect("while nobody is active", false, false, false)
	s.Charge(0, 100<<20, 100)
	s.Charge(1, 1<<20, 100)
	expect("under one heavy user", false, true, true)
	s.Charge(1, 50<<20, 100)
	expect("under two", false, false, true)
	for now := awake.Time(time.Second); now < awake.Time(2*time.Minute); now = now.Add(time.Second) {
		s.Age(now)
	}
	if expect("afterwards", false, false, false); len(s.byUser) != 0 {
		t.Error("idle users are not forgotten")
	}
}

// A SETNX of a key that exists is a third of the work of a SET, but fills the log and the disks as fast.
func TestWritesThatStoreNothingCountByTheirSize(t *testing.T) {
	const flooder, modest, size = 1, 2, 100_000
	s := NewAccounts(1 << 20)
	s.Charge(modest, 6*size, size)
	for range 9 {
		s.Charge(flooder, 2*size, size)
	}
	if !s.IsLight(modest) || s.IsLight(flooder) {
		t.Errorf("the heavy users are %v", s.Heavy())
	}
}
