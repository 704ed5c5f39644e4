package node_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/tcp"
)

// edge returns a client of a new edge of some nodes, and the edge.
func (c *cluster) edge(names ...string) (*redis.Client, *edge.Edge) {
	var options edge.Options
	for _, name := range names {
		options.Nodes = append(options.Nodes, c.node(name).Client)
	}
	server := edge.New(options)
	port, err := tcp.ListenForClients("127.0.0.1:0")
	c.check(err)
	listener, err := poll.Listen(port)
	c.check(err)
	served := make(chan error)
	go func() { served <- server.Serve(c.Context(), listener) }()
	client := redis.NewClient(&redis.Options{Addr: listener.Addr().String(), ReadTimeout: patience})
	c.Cleanup(func() {
		_ = client.Close()
		c.check(<-served)
	})
	return client, server
}

func TestAnEdgeFollowsARestoreAtTheOperatorsWordAndClosesItsSubscribers(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the edge to give up on the old cluster")
	}
	c := formed(t, "a")
	app, server := c.edge("a")
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	c.check(c.redis("a").Set(ctx, "day", "monday", 0).Err())
	c.must("backup", c.path("monday"))
	c.check(c.redis("a").Set(ctx, "day", "tuesday", 0).Err())
	subscriber := app.Subscribe(ctx, "bans")
	_, err := subscriber.Receive(ctx)
	c.check(err)

	c.restoreAlone("a", c.path("monday"))
	c.expectRefusals(app)
	server.FollowRestore()
	c.eventually("the edge reads the restored cluster", func() bool { return app.Get(ctx, "day").Val() == "monday" })
	c.eventually("the edge writes to it", func() bool { return app.Publish(ctx, "bans", "news").Err() == nil })
	if got, err := subscriber.Receive(ctx); err == nil || ctx.Err() != nil {
		t.Errorf("the old subscriber is still connected, and got %v, %v", got, err)
	}
}

// expectRefusals fails if an edge answers a read or a write. Each waits for some seconds.
func (c *cluster) expectRefusals(app *redis.Client) {
	c.Helper()
	if day, err := app.Get(c.Context(), "day").Result(); err == nil {
		c.Fatalf("the edge has read %q", day)
	}
	if app.Set(c.Context(), "lost", 1, 0).Err() == nil {
		c.Fatal("the edge has acknowledged a write")
	}
}

// rollBack gives a node a copy of its folder from when this was called.
func (c *cluster) rollBack(name string) (later func()) {
	c.check(os.RemoveAll(filepath.Join(c.path(name), "RESERVE")))
	c.check(os.CopyFS(c.path(name+"-old"), os.DirFS(c.path(name))))
	return func() {
		c.check(os.RemoveAll(c.path(name)))
		c.check(os.Rename(c.path(name+"-old"), c.path(name)))
	}
}

// The nodes cannot know that their disks are old, and serve. The edge has seen more.
func TestAnEdgeUsesNoOldSide(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the edge to refuse commands")
	}
	for name, test := range map[string]struct {
		old     []string
		recover bool
	}{
		"all voters are rolled back": {old: []string{"a", "b", "c"}},
		"two of them are recovered":  {old: []string{"a", "b"}, recover: true},
	} {
		t.Run(name, func(t *testing.T) {
			all := []string{"a", "b", "c"}
			c := formed(t, all...)
			app, server := c.edge(all...)
			c.expect("a", "OK", "SET", "day", "monday")
			c.kill(all...)
			var rollBacks []func()
			for _, name := range test.old {
				rollBacks = append(rollBacks, c.rollBack(name))
			}
			c.start(all...)
			c.eventually("the edge writes", func() bool { return app.Set(c.Context(), "day", "tuesday", 0).Err() == nil })
			time.Sleep(3 * time.Second) // An edge asks for positions once a second.

			c.kill(all...)
			for _, rollBack := range rollBacks {
				rollBack()
			}
			c.start(test.old...)
			if test.recover {
				c.must("recover", "--yes")
			}
			c.await(ready, test.old...)
			c.expect("a", "monday", "GET", "day")
			c.expectRefusals(app)
			for range 20 { // The old side passes the position that the edge knows.
				c.expect("a", "OK", "SET", "other", "1")
			}
			c.expectRefusals(app)
			if !test.recover { // A process that has applied no write must show its trail too.
				for _, name := range all {
					c.terminate(name)
				}
				c.start(all...)
				c.await(ready, all...)
				c.expectRefusals(app)
			}
			server.FollowRestore()
			c.eventually("the edge accepts the loss", func() bool { return app.Get(c.Context(), "day").Val() == "monday" })
		})
	}
}
