package node_test

import (
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/lab/devcluster"
	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/sys/clock"
)

func TestStatusPageShowsEdgesAndTheirHits(t *testing.T) {
	tool.SkipIfShort(t)
	t.Parallel()
	b := openTab(t)
	geography, err := geo.Load("kestrel")
	if err != nil {
		t.Fatal(err)
	}
	geography.Regions = geography.Regions[:3]
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Binary: binary, Dir: t.TempDir(), Geography: geography, MaxClockOffset: time.Millisecond,
		ServeArgs: []string{"--memory", "1GiB"}, Edges: devcluster.EdgeOptions{Binary: binary},
	})
	if err != nil {
		t.Fatal(err)
	}
	var tasks sync.WaitGroup
	t.Cleanup(func() { tasks.Wait(); _ = cluster.Stop() })
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	tasks.Go(func() { cluster.ServePage(t.Context(), l) })
	c, err := client.New(t.Context(), client.Options{Addrs: []string{cluster.Edges()[1].Client}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	for range 8 {
		tasks.Go(func() {
			for clock.Sleep(t.Context(), 4*time.Millisecond) {
				_, _, _ = c.Get(t.Context(), "k")
			}
		})
	}

	in(b, chromedp.Navigate("http://"+l.Addr().String()))
	b.see("#edges td:nth-child(2)", "use|usw|euw")
	b.await("#edges td:nth-child(4)", func(text string) bool { return strings.Contains(text, "%") && !strings.Contains(text, "|0.0%") })
	b.see("#edges td:last-child", "|caching|too few reads repeat")
}
