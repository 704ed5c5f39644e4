package cluster

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/lab/bubble"
)

// The edge hears messages from one node, which is far from the others, and may publish at another.
func TestAnUnsubscribeAtAnEdgeDeliversWhatItsOwnPacketHasPublished(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := Start(t, Options{Readers: []string{"d", "d"}})
		s := &shop{Cluster: c, app: c.Network.NewHost("d")}
		s.addresses[0] = c.StartEdge("d", edge.Options{}).Address
		for i := range 8 {
			k := s.dial(0).ask("HELLO 3", "%")
			k.ask(fmt.Sprint("SUBSCRIBE early; SUBSCRIBE late", i), "*3")
			slow := c.Nodes[3+i%2].Host
			_, _ = fmt.Fprintf(k, "UNSUBSCRIBE early\r\nPUBLISH late%d news\r\nUNSUBSCRIBE late%d\r\n", i, i)
			k.next()
			for _, voter := range c.Nodes[:3] {
				c.Network.Cut(slow, voter.Host)
			}
			time.AfterFunc(200*time.Millisecond, c.Network.Heal)
			if got := k.next() + k.next(); !strings.Contains(got, "news") {
				t.Fatalf("the message was lost: %q", got)
			}
			time.Sleep(3 * time.Second)
		}
	})
}
