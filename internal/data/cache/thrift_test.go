package cache

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
)

// A bill is what a stretch of reads has cost a node.
type bill struct{ renewals, loans, misses int }

// play reads at a steady rate, and renews and reviews as the Go client would.
func (f *family) play(length time.Duration, perSecond int, keyOf func(read int) int, written ...string) (b bill) {
	const step = 500 * time.Microsecond
	reads := 0
	for elapsed := step; elapsed <= length; elapsed += step {
		f.clock.time += step
		if elapsed%renewalInterval == 0 && f.IsAwake(0) {
			b.renewals++
			f.renew(0, written...)
		}
		if elapsed%(50*time.Millisecond) == 0 {
			f.Review()
		}
		for ; reads < int(elapsed.Seconds()*float64(perSecond)); reads++ {
			line := "GET " + strconv.Itoa(keyOf(reads))
			if _, isHit := f.Answer(nil, resp.V2, words(line)); isHit {
				continue
			}
			b.misses++
			if f.Miss(0, words(line), ForLater) && len(written) == 0 {
				b.loans++
				f.lend(0, line, "$1 1")
			}
		}
	}
	return b
}

func tenKeys(read int) int { return read % 10 }

func TestASlowClientAsksForNoSubLease(t *testing.T) {
	f := newFamily(t, 64*MinSize)
	if b := f.play(time.Minute, 70, tenKeys); b.renewals > 0 || f.Stats().WhyIdle != whyUnneeded {
		t.Errorf("it cost %+v, and says %+v", b, f.Stats())
	}
}

func TestABusyClientCachesUntilItFallsIdle(t *testing.T) {
	f := newFamily(t, 64*MinSize)
	for range 3 {
		if b := f.play(10*time.Second, 200, tenKeys); b.misses > 60 || f.Stats().WhyIdle != "" || f.IsAwake(1) {
			t.Errorf("while busy it cost %+v, and says %+v", b, f.Stats())
		}
		f.play(2*trial, 0, tenKeys)
		if b := f.play(10*time.Second, 0, tenKeys); b.renewals > 0 {
			t.Errorf("while idle it cost %+v", b)
		}
	}
}

func TestAScanBorrowsNothing(t *testing.T) {
	f := newFamily(t, 64*MinSize)
	if b := f.play(5*time.Second, 10_000, func(read int) int { return read }); b.renewals+b.loans > 0 {
		t.Errorf("a scan cost %+v", b)
	}
	b := f.play(5*time.Second, 10_000, func(read int) int {
		if read%10 == 0 {
			return 0
		}
		return -read
	})
	if b.loans > 2000 || b.misses > 45_100 {
		t.Errorf("a scan beside a hot key cost %+v", b)
	}
}

func TestKeysThatAreAlwaysBeingWrittenCostFewRenewals(t *testing.T) {
	f := newFamily(t, 64*MinSize)
	one := func(int) int { return 1 }
	if b := f.play(3*time.Minute, 500, one, "1"); b.renewals > 180*80/6 {
		t.Errorf("it cost %+v", b)
	}
	f.play(maxRest+time.Second, 500, one)
	if b := f.play(time.Second, 500, one); b.misses > 0 {
		t.Errorf("long after the writes have ended, it costs %+v", b)
	}
}

func TestARefusalIsReportedForAsLongAsReadsRepeat(t *testing.T) {
	f := newFamily(t, 64*MinSize)
	for i := range 10_000 {
		f.clock.time += time.Millisecond
		f.Miss(0, words(fmt.Sprint("GET ", i%10)), ForLater)
		if i%50 != 49 {
			continue
		}
		f.NoteAnswer(0, "no clock bound")
		f.Review()
		if s := f.Stats(); s.WhyIdle != "no clock bound" || !s.IsRefused {
			t.Fatalf("after %d ms it says %+v", i, s)
		}
	}
}

// Its first trials bring hardly a hit, but what they borrow will be read again.
func TestASlowReaderOfManyKeysGetsTimeToFillItsCache(t *testing.T) {
	f := newFamily(t, 64*MinSize)
	random := rand.New(rand.NewPCG(1, 2))
	anyKey := func(int) int { return random.IntN(10_000) }
	f.play(150*time.Second, 250, anyKey)
	if b := f.play(4*time.Second, 250, anyKey); b.misses > 150 {
		t.Errorf("of 1,000 reads, it cost %+v", b)
	}
}
