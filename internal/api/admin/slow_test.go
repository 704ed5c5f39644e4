package admin

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

// A distantNode sends its status in pieces.
type distantNode struct {
	pieces int
	gap    time.Duration
}

func (n distantNode) RoundTrip(r *http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	go func() {
		_, _ = fmt.Fprint(w, `{"cluster": "c", "name": "a"}`)
		for i := 0; i < n.pieces && clock.Sleep(r.Context(), n.gap); i++ {
			_, _ = fmt.Fprint(w, " ")
		}
		w.CloseWithError(r.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestALongStatusIsAwaitedWhileItKeepsComing(t *testing.T) {
	for node, arrives := range map[distantNode]bool{{20, 300 * time.Millisecond}: true, {1, 3 * time.Second}: false, {1000, 300 * time.Millisecond}: false} {
		synctest.Test(t, func(t *testing.T) {
			file := &config.Cluster{Name: "c", Nodes: []config.Node{{Name: "a", Admin: "127.0.0.1:1"}}}
			c := NewClient(file, access.Login{}, io.Discard)
			c.http.Transport = node
			if err := c.Survey(t.Context()).Unreachable(); (err == nil) != arrives {
				t.Errorf("%+v: %v", node, err)
			}
		})
	}
}
