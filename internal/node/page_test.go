package node_test

import (
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"github.com/perchdb/perch/internal/lab/devcluster"
	"github.com/perchdb/perch/internal/lab/tool"
)

// Output only, and slower: pass it to renew docs/status-page.png. Nothing was measured, and no journal entry
// covers it.
var picture = flag.String("picture", "", "have TestStatusPageShowsATakeover take its time, and save a picture to this `file`")

// A tab is a page in a real browser. Any exception in it fails the test.
type tab struct {
	*testing.T
	ctx context.Context
}

func openTab(t *testing.T) tab {
	path := tool.Need(t, "chromium")
	ctx, cancel := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.NoSandbox, chromedp.IgnoreCertErrors, chromedp.WSURLReadTimeout(patience),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...) // there is no internet
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	b := tab{t, ctx}
	in(b, chromedp.EmulateViewport(1360, 960, chromedp.EmulateScale(1.5)))
	thrown := chromedp.Events(ctx, runtime.ExceptionThrown)
	var watcher sync.WaitGroup
	t.Cleanup(func() { cancel(); watcher.Wait() })
	watcher.Go(func() {
		for event, err := range thrown {
			if err != nil {
				return
			}
			t.Errorf("the page threw %+v", event.ExceptionDetails.Exception)
		}
	})
	return b
}

func in[T any](b tab, action chromedp.Action[T]) T {
	b.Helper()
	result, err := chromedp.Run(b.ctx, action)
	if err != nil {
		b.Fatal(err)
	}
	return result
}

func (b tab) text(selector string) string {
	return in(b, chromedp.Evaluate[string](fmt.Sprintf(`[...document.querySelectorAll(%q)].map(e => e.textContent).join("|")`, selector)))
}

func (b tab) await(selector string, good func(string) bool) string {
	b.Helper()
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if text := b.text(selector); good(text) {
			return text
		}
	}
	b.Fatalf("gave up waiting for %s, which says %q, in:\n%s", selector, b.text(selector), b.text("#health, #nodes td, #events td"))
	return ""
}

func (b tab) see(selector, want string) {
	b.Helper()
	b.await(selector, func(text string) bool { return strings.Contains(text, want) })
}

func (b tab) click(selector string) {
	b.Helper()
	b.await(selector+":enabled", func(text string) bool { return text != "" })
	in(b, chromedp.Click(chromedp.CSS(selector)))
}

// linger lets the charts fill, if there is to be a picture.
func linger(d time.Duration) {
	if *picture != "" {
		time.Sleep(d)
	}
}

func TestStatusPageShowsATakeover(t *testing.T) {
	tool.SkipIfShort(t)
	t.Parallel()
	b := openTab(t)
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Binary: binary, Dir: t.TempDir(), MaxClockOffset: 50 * time.Millisecond, ServeArgs: []string{"--memory", "1GiB"}})
	if err != nil {
		t.Fatal(err)
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var page sync.WaitGroup
	page.Go(func() { cluster.ServePage(t.Context(), l) })
	t.Cleanup(func() { page.Wait(); _ = cluster.Stop() })
	for _, pin := range [][]string{{"match:euw:", "euw"}, {"match:us:", "use", "usw"}} {
		if out, err := exec.Command(binary, append([]string{"roster", "pin", "--config", cluster.ConfigPath()}, pin...)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}

	in(b, chromedp.Navigate("http://"+l.Addr().String()))
	b.see("#health", "healthy")
	b.see("#roster td", "match:euw:*|euw|pinned")
	b.await("#map .trip", func(text string) bool { return strings.Count(text, "|") == 9 }) // five regions have ten links
	b.click("#traffic")
	b.see(`[data-node="euw-1"] td:nth-child(7)`, "ms")
	b.see(`[data-node="euw-1"] td:nth-child(10)`, "ms")
	linger(22 * time.Second)

	old := b.await("#leader", func(text string) bool { return text != "none" })
	b.click(fmt.Sprintf(`[data-node=%q] .pause`, old))
	b.await("#leader", func(text string) bool { return text != "none" && text != old })
	b.see("#events", old+" does not answer")
	b.see("#events", old+" answers again")
	b.see("#health", "healthy")
	linger(26 * time.Second)

	b.click(`[data-node="apn-1"] .cut`)
	b.see(`[data-node="apn-1"] .lease`, "none")
	b.await(`[data-node="apn-1"] .failed`, func(text string) bool { return text != "" })
	if linger(2 * time.Second); *picture != "" {
		if err := os.WriteFile(*picture, in(b, chromedp.FullScreenshot(100)), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	b.see(`[data-node="apn-1"] .lease`, "held")
}

func TestNodeServesThePageOverTLS(t *testing.T) {
	c := newSecured(t)
	b := openTab(t)
	const markup = "<img src=x>"
	c.must("roster", "pin", markup, "a")
	in(b, chromedp.Navigate(fmt.Sprintf("https://watcher:%s@%s/", c.passwords["watcher"], c.node("b").Admin)))
	b.see("#health", "healthy")
	b.see("#roster", markup)
	if buttons := b.text("button:not([hidden])"); buttons != "" || c.fetch("root", "POST /page/act/pause/a") == 200 {
		t.Error("a node's own page can do harm:", buttons)
	}
	c.kill("c")
	b.see(`[data-node="c"] .state`, "nothing listens")
	c.kill("b")
	b.see("#health", "no word")
}
