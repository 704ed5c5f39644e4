package edge

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/protocol/sequence"
)

// agreeToAll has no elements or entries for the commands that block.
func agreeToAll(args []string, run func() string) string {
	switch {
	case args[0] == "LASTTICK":
		return run()
	case args[0] == "XREAD":
		return fakeserver.Withhold
	case args[0] == "AWAITKEYS":
		time.Sleep(time.Millisecond)
		return ":0\r\n"
	case slices.Contains(args, "BLPOP"):
		return fakeserver.Null
	}
	return "+OK\r\n"
}

// expectLastWrite reads the reply to a write that waits for a silence, and then the connection's end.
// If the machine stalls meanwhile, the write's time may be up.
func (a *application) expectLastWrite(sentAt time.Time) {
	a.t.Helper()
	reply, err := a.in.ReadString('\n')
	check(a.t, err)
	isLate := strings.HasPrefix(reply, "-") && time.Since(sentAt) > sequence.MaxWait-sequence.Silence
	if reply != "+OK\r\n" && !isLate {
		a.t.Errorf("the last write got %q", reply)
	}
	if _, err := a.in.ReadByte(); err != io.EOF {
		a.t.Errorf("after the pipeline: %v", err)
	}
}

func TestAStopWaitsForTheRestOfAPipeline(t *testing.T) {
	t.Parallel()
	for name, parts := range map[string][2]string{
		"inside a command":     {"SET a 1\r\nSET b", " 2\r\n"},
		"between two commands": {"SET a 1\r\n", "SET b 2\r\n"},
		"inside a transaction": {"MULTI\r\n", "EXEC\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := start(t, Options{transactionPatience: 2 * patience})
			h.hook(agreeToAll)
			a := h.dial()
			_, err := io.WriteString(a, parts[0])
			check(t, err)
			a.expect("+OK")
			h.stop()
			time.Sleep(500 * time.Millisecond)
			sentAt := time.Now()
			_, err = io.WriteString(a, parts[1])
			check(t, err)
			a.expectLastWrite(sentAt)
		})
	}
}

func TestAStopEndsTheWaitsInAPipeline(t *testing.T) {
	t.Parallel()
	for command, null := range map[string]string{"BLPOP jobs 0": "$-1", "XREAD BLOCK 0 STREAMS perch:log 7": "*-1"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			h := start(t, Options{})
			h.hook(agreeToAll)
			a := h.dial().say("SET a 1; " + command + "; GET a")
			a.expect("+OK")
			h.stop()
			a.expect(null, "+OK")
		})
	}
}

// The first test sets a longer wait, so that no stall can fail it. This one holds the default, and a stall only lengthens that.
func TestAStopGivesUpOnATransactionThatNeverEnds(t *testing.T) {
	t.Parallel()
	h := start(t, Options{})
	h.hook(agreeToAll)
	a := h.dial()
	a.say("MULTI").expect("+OK")
	began := time.Now()
	h.stop()
	if _, err := a.in.ReadByte(); err != io.EOF || time.Since(began) < sequence.OpenFor {
		t.Errorf("%v after the stop: %v", time.Since(began), err)
	}
}
