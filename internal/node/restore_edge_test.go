package node_test

import (
	"context"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/tcp"
)

// edge returns a client of a new edge.
func (c *cluster) edge(name string) *redis.Client {
	port, err := tcp.ListenForClients("127.0.0.1:0")
	c.check(err)
	listener, err := poll.Listen(port)
	c.check(err)
	served := make(chan error)
	go func() {
		served <- edge.New(edge.Options{Nodes: []string{c.node(name).Client}}).Serve(c.Context(), listener)
	}()
	client := redis.NewClient(&redis.Options{Addr: listener.Addr().String(), ReadTimeout: patience})
	c.Cleanup(func() {
		_ = client.Close()
		c.check(<-served)
	})
	return client
}

func TestAnEdgeFollowsARestoreAndClosesItsSubscribers(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the edge to give up on the old cluster")
	}
	c := formed(t, "a")
	app := c.edge("a")
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	c.check(c.redis("a").Set(ctx, "day", "monday", 0).Err())
	c.must("backup", c.path("monday"))
	c.check(c.redis("a").Set(ctx, "day", "tuesday", 0).Err())
	subscriber := app.Subscribe(ctx, "bans")
	_, err := subscriber.Receive(ctx)
	c.check(err)

	c.restoreAlone("a", c.path("monday"))
	c.eventually("the edge reads the restored cluster", func() bool { return app.Get(ctx, "day").Val() == "monday" })
	c.eventually("the edge writes to it", func() bool { return app.Publish(ctx, "bans", "news").Err() == nil })
	if got, err := subscriber.Receive(ctx); err == nil || ctx.Err() != nil {
		t.Errorf("the old subscriber is still connected, and got %v, %v", got, err)
	}
}
