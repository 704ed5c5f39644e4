package node

import (
	"strconv"
	"testing"
)

// The courier does not run until the end, so the loop must not wait for it.
func TestEveryReplyIsDeliveredOnceHoweverLateTheCourierIs(t *testing.T) {
	const replies = 2*maxParcels*parcelReplies + 7
	c := newCourier()
	delivered := make([]int, replies)
	for i := range replies {
		c.take(func(reply []byte, err error) {
			if string(reply) == strconv.Itoa(i) && err == nil {
				delivered[i]++
			}
		}, []byte(strconv.Itoa(i)))
	}
	c.endStep()
	if delivered[0] != 1 {
		t.Error("a round's first reply waits for the courier")
	}
	c.close()
	c.run()
	for i, count := range delivered {
		if count != 1 {
			t.Fatalf("reply %d was delivered %d times", i, count)
		}
	}
}
