package sequence

import (
	"testing"
	"time"
)

func TestPopsBehindAWaitEndBeforeTheirClientsTimeOut(t *testing.T) {
	const timeOut, ms = 5 * time.Second, time.Millisecond
	for _, attempt := range []time.Duration{ms, 50 * ms, 200 * ms, 400 * ms} {
		for wait := time.Duration(0); wait+attempt < timeOut; wait += 70 * ms {
			var q Queue[Command]
			q.AddDelay(wait+attempt, attempt)
			took := wait + attempt
			for q.ExpectPop([]time.Duration{timeOut}); !q.delay.refusesWrites(); q.ExpectPop([]time.Duration{timeOut}) {
				q.AddDelay(attempt, time.Hour)
				took += attempt
			}
			if took >= timeOut || took < min(wait+maxDelay, timeOut-maxMargin) {
				t.Fatalf("after a wait of %v, pops of %v each were refused at %v", wait, attempt, took)
			}
		}
	}
}

func TestAClientThatHasOutwaitedItsTimeOutIsNotRefused(t *testing.T) {
	var q Queue[Command]
	q.AddDelay(time.Minute, time.Second)
	if q.ExpectPop([]time.Duration{5 * time.Second}); q.delay.refusesWrites() {
		t.Error("its next pop is refused")
	}
}
