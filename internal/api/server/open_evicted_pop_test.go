package server

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/knownbug"
)

// The reply before the pop's is too large for the kernel, so no reprieve helps.
func TestAPopWhoseReplyNeverLeavesItsEdgeIsPutBack(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "evicted-reader-loses-its-pops", "the element is lost", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			n, dials := startWithJobs(t)
			n.dial().send("SET large " + strings.Repeat("x", 1<<20)).expect("+OK")
			c := dials["edge"]()
			c.send("MGET" + strings.Repeat(" large", 6) + "; LPOP jobs; QUIT")
			time.Sleep(time.Minute)
			check(t, c.SetDeadline(time.Now().Add(time.Minute)))
			replies, _ := io.ReadAll(c.in)
			left := n.dial().send("LINDEX jobs 0").reply()
			wasSent := strings.Contains(string(replies), "$1\r\na\r\n")
			if wasSent && left == "a" {
				t.Error("the element has come twice")
			} else if !wasSent && left != "a" {
				t.Errorf("the element is lost: its client got %d bytes, and the list begins with %q", len(replies), left)
			}
		})
	})
}
