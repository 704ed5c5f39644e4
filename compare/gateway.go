package main

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/sys/config"
)

// A store is another system as the clients of one region reach it. Each method is one
// linearizable request.
type store interface {
	get(ctx context.Context, keys []string) (values [][]byte, err error) // nil for absent
	set(ctx context.Context, pairs []string) error
	swap(ctx context.Context, key, value, expected string) (swapped bool, err error)
	remove(ctx context.Context, keys []string) error
}

// A gateway lets Perch's load generator drive a store, so that all systems get the
// same requests, the same timing and the same check of every answer. It adds a hop
// over loopback, whose cost shows as the latency of PING.
type gateway struct {
	region string
	store  store
}

// addGateway serves a region until ctx ends.
func addGateway(ctx context.Context, cluster *config.Cluster, region string, s store) error {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = l.Close() })
	cluster.Nodes = append(cluster.Nodes, config.Node{Name: region, Region: region, Client: l.Addr().String(), Voter: true})
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go gateway{region, s}.serve(ctx, conn)
		}
	}()
	return nil
}

// serve runs each command by itself. The generator tags all that it sends together,
// and bounds their number.
func (g gateway) serve(ctx context.Context, conn net.Conn) {
	defer func() { _ = conn.Close() }()
	var parser resp.Parser
	var writing sync.Mutex
	answer := func(words []string) {
		reply := g.answer(ctx, words)
		writing.Lock()
		defer writing.Unlock()
		_, _ = conn.Write(reply) // the reading side sees a failure too
	}
	buffer, have := make([]byte, 1<<20), 0
	for {
		n, err := conn.Read(buffer[have:])
		if err != nil {
			return
		}
		input := buffer[:have+n]
		for err == nil {
			var args [][]byte
			var used int
			if args, used, err = parser.Parse(input, nil, len(buffer)); len(args) > 0 {
				go answer(toStrings(args))
			}
			input = input[used:]
		}
		have = copy(buffer, input)
		if err != resp.ErrIncomplete {
			return
		}
	}
}

func toStrings(args [][]byte) []string {
	words := make([]string, len(args))
	for i, arg := range args {
		words[i] = string(arg)
	}
	return words
}

// onceWords make up the prefix ONCE. Each has one argument.
var onceWords = []string{"ONCE", "TICK", "SEQ", "FLOOR"}

func (g gateway) answer(ctx context.Context, words []string) (out []byte) {
	if words[0] == "TAGGED" {
		out, words = resp.AppendBulk(resp.AppendArray(nil, 2), words[1]), words[2:]
	}
	for slices.Contains(onceWords, words[0]) { // only loading uses them, and may be repeated anyway
		words = words[2:]
	}
	reply, err := g.run(ctx, out, words[0], words[1:])
	if err != nil {
		return resp.AppendError(out, "UNKNOWN "+err.Error())
	}
	return reply
}

func (g gateway) run(ctx context.Context, out []byte, name string, args []string) ([]byte, error) {
	switch name {
	case "PING":
		return resp.AppendStatus(out, "PONG"), nil
	case "INFO":
		return resp.AppendBulk(out, fmt.Appendf(nil, "perch_node:%s\r\nperch_region:%[1]s\r\nperch_lease:held\r\n", g.region)), nil
	case "GET", "MGET":
		values, err := g.store.get(ctx, args)
		if name == "MGET" {
			out = resp.AppendArray(out, len(values))
		}
		for _, value := range values {
			if value == nil {
				out = resp.V2.AppendNull(out)
			} else {
				out = resp.AppendBulk(out, value)
			}
		}
		return out, err
	case "SET", "MSET":
		if name == "MSET" || len(args) == 2 {
			return resp.AppendStatus(out, "OK"), g.store.set(ctx, args)
		}
		if swapped, err := g.store.swap(ctx, args[0], args[1], args[3]); !swapped { // key value IFEQ expected
			return resp.V2.AppendNull(out), err
		}
		return resp.AppendStatus(out, "OK"), nil
	case "DEL":
		return resp.AppendInt(out, 0), g.store.remove(ctx, args) // the generator ignores the count
	}
	return nil, fmt.Errorf("the gateway has no %s", name)
}
