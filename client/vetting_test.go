package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestANewClientWaitsBrieflyForTheOtherNodesWord(t *testing.T) {
	for delay, want := range map[time.Duration]string{500 * time.Millisecond: "far", time.Minute: ""} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{opts: Options{Addrs: []string{"near:1", "far:1", "silent:1"}}}
			began := time.Now()
			c.vetting.note("near:1", "near", nil)
			defer time.AfterFunc(delay, func() { c.vetting.note("far:1", "far", []string{"near"}) }).Stop()
			if got := c.findAccuser(t.Context(), "near", began); got != want || time.Since(began) > vettingTime {
				t.Errorf("after %v the accuser is %q, want %q", time.Since(began), got, want)
			}
		})
	}
}
