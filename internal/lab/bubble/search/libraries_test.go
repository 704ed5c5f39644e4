package search

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/lab/bubble"
)

// These stand for the replies that a library turns into errors.
const noReply, refusal = "", "-TRYAGAIN\r\n"

// A library returns replies in RESP2, as its caller must understand them after any retries.
type library interface {
	send(commands [][]string) (replies []string)
	pipelines() bool // If not, send takes one command, and transact none.
	transact(steps [][]string) (reply string)
}

func encode(value any) string {
	switch v := value.(type) {
	case nil:
		return "$-1\r\n"
	case int64:
		return fmt.Sprintf(":%d\r\n", v)
	case []any:
		reply := fmt.Sprintf("*%d\r\n", len(v))
		for _, element := range v {
			reply += encode(element)
		}
		return reply
	}
	if value == "OK" {
		return "+OK\r\n"
	}
	return fmt.Sprintf("$%d\r\n%s\r\n", len(value.(string)), value)
}

type goRedis struct{ *redis.Client }

func (goRedis) pipelines() bool { return true }

func (g goRedis) send(commands [][]string) (replies []string) {
	if len(commands) == 1 {
		return []string{replyOf(g.Do(context.Background(), spell(commands[0])...))}
	}
	for _, cmd := range exec(g.Pipeline(), commands) {
		replies = append(replies, replyOf(cmd))
	}
	return replies
}

func (g goRedis) transact(steps [][]string) string {
	reply := fmt.Sprintf("*%d\r\n", len(steps))
	for _, cmd := range exec(g.TxPipeline(), steps) {
		if err := cmd.Err(); err != nil && err != redis.Nil {
			return replyOf(cmd)
		}
		reply += replyOf(cmd)
	}
	return reply
}

func exec(pipeline redis.Pipeliner, commands [][]string) (cmds []*redis.Cmd) {
	for _, args := range commands {
		cmds = append(cmds, pipeline.Do(context.Background(), spell(args)...))
	}
	if _, err := pipeline.Exec(context.Background()); err != nil {
		for _, cmd := range cmds {
			if cmd.Err() == nil && cmd.Val() == nil { // It was never sent.
				cmd.SetErr(err)
			}
		}
	}
	return cmds
}

// spell puts the name in lower case, as go-redis's own methods do.
func spell(args []string) []any {
	words := []any{strings.ToLower(args[0])}
	for _, arg := range args[1:] {
		words = append(words, arg)
	}
	return words
}

func replyOf(cmd *redis.Cmd) string {
	value, err := cmd.Result()
	_, isReply := errors.AsType[redis.Error](err)
	switch {
	case err == nil, err == redis.Nil:
		return encode(value)
	case !isReply:
		return noReply
	case err == redis.TxFailedErr, redis.HasErrorPrefix(err, "EXECABORT"), redis.HasErrorPrefix(err, "READONLY"):
		return refusal
	}
	return "-" + err.Error() + "\r\n"
}

// latestPacket is within the 250 ms that docs/clients.md assumes.
const latestPacket = 240 * time.Millisecond

var nextCommand = regexp.MustCompile(`\n\*`)

// An appConn is go-redis's connection. Now and then a part of what it sends is late, as after a lost packet.
type appConn struct {
	*bubble.Conn
	onTimeOut func()
}

func (r *run) dialer(onTimeOut func()) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := r.Network.Local.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return appConn{conn.(*bubble.Conn), onTimeOut}, nil
	}
}

func (c appConn) Write(b []byte) (int, error) {
	starts := nextCommand.FindAllIndex(b, -1) // of the commands but the first
	if len(starts) == 0 || rand.N(3) > 0 {
		return c.Conn.Write(b)
	}
	cut := starts[rand.N(len(starts))][0] + 1 + rand.N(2)
	if n, err := c.Conn.Write(b[:cut]); err != nil {
		return n, err
	}
	time.Sleep(rand.N(latestPacket))
	n, err := c.Conn.Write(b[cut:])
	return cut + n, err
}

func (c appConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.onTimeOut()
	}
	return n, err
}

// blameEdge fails the test: an edge promises to answer before its client times out.
func (r *run) blameEdge() {
	r.note("too slow: go-redis has timed out at the steady edge")
	r.t.Fail()
}

type goClient struct{ *client.Client }

func (goClient) pipelines() bool            { return false }
func (goClient) transact([][]string) string { panic("the Go client has no transactions") }

func (g goClient) send(commands [][]string) []string {
	reply, err := g.Do(context.Background(), commands[0][0], commands[0][1:]...)
	switch {
	case errors.Is(err, client.ErrUnknown):
		return []string{noReply}
	case err != nil:
		return []string{refusal}
	}
	return []string{encode(valueOf(reply))}
}

func valueOf(reply client.Reply) any {
	switch reply.Kind {
	case client.Null:
		return nil
	case client.Integer:
		return reply.Int
	case client.Array:
		values := []any{}
		for _, element := range reply.Elems {
			values = append(values, valueOf(element))
		}
		return values
	}
	return string(reply.Bytes)
}
