package cluster

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
)

// withTwoUsers has one voter, the administrator root, and shop, who may only read one prefix.
func withTwoUsers(t *testing.T, test func(t *testing.T, c *Cluster, password string)) {
	password, hash, err := access.DrawPassword()
	if err != nil {
		t.Fatal(err)
	}
	inBubble(t, func(t *testing.T) {
		test(t, Start(t, Options{Voters: []string{"a"}, Login: access.Login{User: "root", Password: password}, File: func(file *config.Cluster) {
			file.Users = []access.User{{Name: "root", PasswordHash: hash, Admin: []string{""}}, {Name: "shop", PasswordHash: hash, Read: []string{"shop:"}}}
		}}), password)
	})
}

func TestOneUserLeavesOthersAPlaceAtAnEdge(t *testing.T) {
	knownbug.Shows(t, "one-user-fills-an-edge", "another user is turned away", func(t *testing.T) {
		withTwoUsers(t, func(t *testing.T, c *Cluster, password string) {
			const places = 20
			e := c.StartEdge("a", edge.Options{MaxConnections: places, SendPassword: true})
			read := func(user string) error {
				return c.RedisOn(c.Network.Local, &redis.Options{Addr: e.Address, Username: user, Password: password}).Exists(t.Context(), "shop:k").Err()
			}
			c.check(read("shop"))
			for range places {
				_ = read("shop") // It may be refused its last places.
			}
			if err := read("root"); err != nil {
				t.Errorf("another user is turned away: %v", err)
			}
		})
	})
}

// A slowLoader takes 200 KiB a second, until it is done.
type slowLoader struct{ done <-chan struct{} }

func (l slowLoader) Write(p []byte) (int, error) {
	select {
	case <-l.done:
		return 0, io.ErrClosedPipe
	case <-time.After(time.Duration(len(p)) * time.Second / (200 << 10)):
		return len(p), nil
	}
}

func TestOneUserLeavesOthersAPlaceForAnExport(t *testing.T) {
	knownbug.Shows(t, "one-user-takes-every-export", "exports already", func(t *testing.T) {
		withTwoUsers(t, func(t *testing.T, c *Cluster, password string) {
			app := c.RedisOn(c.Network.Local, &redis.Options{Addr: c.Nodes[0].Client, Username: "root", Password: password})
			value, random := make([]byte, 1<<20), rand.NewChaCha8([32]byte{})
			for _, key := range numbered("shop:", 24) {
				_, _ = random.Read(value) // It never fails.
				c.check(app.Set(t.Context(), key, value, 0).Err())
			}
			ctx, stop := context.WithCancel(t.Context())
			var exports sync.WaitGroup
			defer exports.Wait()
			defer stop()
			for range 4 {
				shop := admin.NewClient(c.File, access.Login{User: "shop", Password: password}, io.Discard)
				shop.Dial = c.Network.Local.Dial
				exports.Go(func() { // These may be refused, or give way.
					_, _ = shop.Export(ctx, admin.ExportOrder{Prefix: "shop:", Nodes: c.File.Nodes, Out: slowLoader{ctx.Done()}})
				})
				time.Sleep(time.Second)
			}
			c.export("other:")
		})
	})
}
