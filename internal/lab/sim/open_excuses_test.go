package sim

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// In these tests an allowance for slow links outlasts promise 5.

// threeTrials plays as many seeds under -short, so that no open bug shows by one draw alone.
func threeTrials(t *testing.T, script func(*trial)) {
	playAll(t, 1, 3, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Geography: "kestrel", Seed: seed, Trace: trace}, func(w *World) { script(newTrial(w, int(seed))) })
	})
}

func TestALeaderThatTurnsDeafBehindALargeWriteIsReplaced(t *testing.T) {
	knownbug.Shows(t, "large-write-keeps-a-deaf-leader", "too slow: write stall", func(t *testing.T) {
		threeTrials(t, func(c *trial) {
			c.leader.send("SET", "large", strings.Repeat("v", 50_000))
			c.leader.Inbound().Cut(Drop)
			c.Run(3 * time.Second)
			c.atMost("write stall", c.finish(c.Others(c.leader)).Stall, time.Second)
		})
	})
}

func TestLeaderPausesBesideAStandbyThatCannotCarryTheLog(t *testing.T) {
	knownbug.Shows(t, "narrow-standby-stalls-a-takeover", "too slow: write stall", func(t *testing.T) {
		threeTrials(t, func(c *trial) {
			c.lighten(100 * ms)
			standby := c.backup(0)
			c.queueLinks(standby.Outbound(), narrowRate*30/100)
			c.fillLinks(50)
			c.leader.Pause()
			c.Run(4 * time.Second)
			c.atMost("write stall", c.finish(c.Others(c.leader, standby)).Stall, time.Second)
		})
	})
}

func TestALargeWriteDoesNotWaitForAVoterThatWasSentNoParcel(t *testing.T) {
	knownbug.Shows(t, "brief-pause-holds-a-large-write-for-2s", "too slow: the large write", func(t *testing.T) {
		threeTrials(t, func(c *trial) {
			c.leader.Pause()
			c.Run(240 * ms)
			large := c.anotherVoter().send("SET", "large", megabyte)
			c.After(10*ms, c.leader.Wake)
			large.Wait()
			c.atMost("the large write", c.Now()-c.start, time.Second)
			c.load.Stop()
		})
	})
}
