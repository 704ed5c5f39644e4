package server

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
)

// As with ioredis, other callers send while the client reads, and an error in sending would lose the unread replies.
func TestAClientThatHasWrittenMayReadItsLastRepliesLate(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		library string
		gets    int
		sends   bool // before it stalls
	}{
		"the server's socket has them":    {library: "other", gets: 16},
		"its own has them, and it sends":  {library: "other", gets: 1, sends: true},
		"its own has them, and is silent": {library: "ioredis", gets: 1},
	} {
		for _, server := range []string{"node", "edge"} {
			t.Run(server+"/"+name, func(t *testing.T) {
				t.Parallel()
				bubble.Test(t, func(t *testing.T) {
					n, dial := startWithEdge(t)
					if server == "node" {
						dial = n.dial
					}
					c, text := dial(), strings.Repeat("x", 16<<10)
					check(t, c.SetReadBuffer(64<<10))
					c.send("CLIENT SETINFO LIB-NAME "+scenario.library+"; SET large "+text).expect("+OK", "+OK")
					c.send(strings.Repeat("GET large; ", scenario.gets) + "INCR n; QUIT")
					if scenario.sends {
						c.send("ECHO " + strings.Repeat(text, 16)) // more than one read takes
					}
					time.Sleep(500 * time.Millisecond)
					for range 3 {
						c.send("PING")
						time.Sleep(10 * time.Millisecond)
					}
					for range scenario.gets {
						c.expect(text)
					}
					c.expect(":1", "+OK", "EOF")
				})
			})
		}
	}
}

func TestAnEdgeWaitsForAWriterThatIsStillTakingItsLastReplies(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const gets = 400
		_, dialEdge := startWithEdgeOf(t, 256<<20)
		c, text := dialEdge(), strings.Repeat("x", 128<<10)
		check(t, c.SetReadBuffer(128<<10))
		c.send("SET large " + text).expect("+OK")
		c.send(strings.Repeat("GET large; ", gets) + "QUIT")
		for i := range gets {
			c.expect(text)
			if i < 60 {
				time.Sleep(100 * time.Millisecond)
			}
		}
		c.expect("+OK", "EOF")
	})
}
