// Package movein copies keys of every type into Perch, from a file of perch export or from a running Redis or Valkey.
//
// It reads a server by ordinary commands, a page at a time, so that it works with any version and any
// hosted service, and holds up no other client of the source. So the copy is not of one instant.
package movein

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/perchdb/perch/internal/data/kv"
)

const (
	keysPerPerchScan = 50_000 // Each takes as long as a write.
	keysPerPage      = 512
	keysPerFirstScan = 16

	// These bound the bytes of the replies that are asked for at once. See Server.budget.
	minBudget = 16 << 10
	maxBudget = 1 << 20
)

var errOtherProcess = errors.New("it has restarted or failed over, or may have, and a scan cannot go on in another process")

// ErrDumpFile is for a file that Redis has saved.
var ErrDumpFile = errors.New("that is a Redis dump, which only Redis can read: start a redis-server on it, and give its address with --from redis://HOST:PORT")

// IsDumpFile goes by the name's ending.
func IsDumpFile(name string) bool {
	return strings.HasSuffix(name, ".rdb") || strings.HasSuffix(name, ".aof")
}

// A Server is one process that is read by Redis's commands. It may be a node of Perch.
// It is not safe for concurrent use.
type Server struct {
	client *redis.Client
	hello  map[string]any
	first  info // from when it was connected; empty for Perch, or if INFO is refused

	// budget is how many bytes of replies are asked for at once. Redis counts the replies
	// that it has yet to send against its maxmemory, and evicts keys to make room for them.
	budget int

	process     string // see exec
	connections atomic.Int64
}

// ParseURL reads redis://[USER:PASSWORD@]HOST:PORT[/DATABASE], or the same with rediss for TLS.
func ParseURL(address, password string) (*redis.Options, error) {
	if IsDumpFile(address) {
		return nil, ErrDumpFile
	}
	options, err := redis.ParseURL(address)
	if quoting, ok := errors.AsType[*url.Error](err); ok {
		err = quoting.Err // The rest would show the password.
	}
	if err != nil {
		return nil, fmt.Errorf("give the source as redis://HOST:PORT: %w", err)
	}
	options.Password = cmp.Or(options.Password, password)
	return options, nil
}

// Connect returns a server that has answered. It is closed when the context ends.
func Connect(ctx context.Context, options *redis.Options) (*Server, error) {
	logging.Disable()
	s := &Server{hello: map[string]any{}}
	options.Protocol = 2
	options.ReadTimeout = cmp.Or(options.ReadTimeout, time.Minute)
	options.OnConnect = func(context.Context, *redis.Conn) error {
		s.connections.Add(1)
		return nil
	}
	s.client = redis.NewClient(options)
	context.AfterFunc(ctx, s.Close) // Nothing else ends a read from a server that has stalled.
	if err := s.greet(ctx); err != nil {
		s.Close()
		return nil, fmt.Errorf("cannot use %s: %w", options.Addr, err)
	}
	return s, nil
}

func (s *Server) greet(ctx context.Context) error {
	replies, err := s.send(ctx, [][]any{{"PING"}, {"HELLO", 2}, {"INFO"}, {"INFO", "commandstats"}})
	if err != nil {
		return err
	}
	hello, _ := replies[1].Slice() // Redis 5 has no HELLO.
	for i := 0; i+1 < len(hello); i += 2 {
		s.hello[fmt.Sprint(hello[i])] = hello[i+1]
	}
	if !s.isPerch() {
		s.first = parseInfo(replies[2:]...)
	}
	s.budget = maxBudget
	if limit := s.first.number("maxmemory"); limit > 0 {
		const share = 16 // of the free memory; estimates may be low, and a buffer is larger than its reply
		s.budget = int(min(max((limit-s.first.number("used_memory"))/share, minBudget), maxBudget))
	}
	return replies[0].Err()
}

// ConnectSource refuses Perch, whose edge takes over Redis's address when applications move.
// A copy onto itself would undo the writes that applications make meanwhile.
func ConnectSource(ctx context.Context, options *redis.Options) (*Server, error) {
	s, err := Connect(ctx, options)
	if err != nil || !s.isPerch() {
		return s, err
	}
	s.Close()
	return nil, fmt.Errorf("%s is a node or an edge of Perch: give the address of the Redis, or copy keys by perch export, or a cluster by perch backup", options.Addr)
}

func (s *Server) isPerch() bool { return s.hello["server"] == "perch" }

// Close may be called twice, and on any goroutine.
func (s *Server) Close() { _ = s.client.Close() } // It was only read.

// CountKeys returns zero if the server does not say.
func (s *Server) CountKeys(ctx context.Context) int64 {
	replies, err := s.exec(ctx, []any{"DBSIZE"})
	if err != nil {
		return 0
	}
	count, _ := replies[0].Int64()
	return count
}

// exec runs commands, and makes sure that the process which answers is the one that first did.
//
// A cursor means nothing to another process, which orders its keys by another seed. But go-redis
// reconnects silently and sends a whole pipeline again, and a proxy may change its server. So each
// pipeline asks for the run_id. If there is none to be had, a new connection counts as a new process.
func (s *Server) exec(ctx context.Context, commands ...[]any) ([]*redis.Cmd, error) {
	if len(commands) == 0 {
		return nil, nil
	}
	hasRunID := s.first["run_id"] != ""
	question := []any{"CLIENT", "ID"}
	if hasRunID {
		question = []any{"INFO", "server"}
	}
	replies, err := s.send(ctx, append(slices.Clip(commands), question))
	if err != nil {
		return nil, fmt.Errorf("read from %s: %w", s.client.Options().Addr, err)
	}
	answer := replies[len(commands)]
	process := fmt.Sprint(s.connections.Load(), " ", answer.Val())
	if hasRunID {
		process, err = parseInfo(answer)["run_id"], answer.Err()
	}
	if s.process = cmp.Or(s.process, s.first["run_id"], process); err == nil && process != s.process {
		err = errOtherProcess
	}
	if err != nil {
		return nil, fmt.Errorf("read from %s: %w", s.client.Options().Addr, err)
	}
	return replies[:len(commands)], nil
}

// send leaves the errors that the server replies with to their commands.
func (s *Server) send(ctx context.Context, commands [][]any) ([]*redis.Cmd, error) {
	pipe := s.client.Pipeline()
	replies := make([]*redis.Cmd, len(commands))
	for i, command := range commands {
		replies[i] = pipe.Do(ctx, command...)
	}
	_, _ = pipe.Exec(ctx) // Each command has its error.
	for _, reply := range replies {
		if _, isReply := errors.AsType[redis.Error](reply.Err()); reply.Err() != nil && !isReply {
			return nil, cmp.Or(context.Cause(ctx), reply.Err())
		}
	}
	return replies, nil
}

// eachPage visits all keys with a prefix. One may come twice.
func (s *Server) eachPage(ctx context.Context, prefix string, visit func(keys []string) error) error {
	count := keysPerFirstScan
	for cursor := uint64(0); ; {
		if s.isPerch() {
			count = keysPerPerchScan
		}
		scan := []any{"SCAN", cursor, "COUNT", count}
		if prefix != "" {
			scan = append(scan, "MATCH", kv.PatternFor(prefix))
		}
		replies, err := s.exec(ctx, scan)
		if err != nil {
			return err
		}
		var keys []string
		if cursor, keys, err = parseScan(replies[0]); err != nil {
			return fmt.Errorf("scan %s: %w", s.client.Options().Addr, err)
		}
		for page := range slices.Chunk(keys, keysPerPage) {
			if err := visit(page); err != nil {
				return err
			}
		}
		if cursor == 0 {
			return nil
		}
		if len(keys) > 0 {
			const commandsPerKey = 4
			count = min(1+s.budget/commandsPerKey*len(keys)/sizeOf(keys), keysPerPage)
		}
	}
}

func parseScan(reply *redis.Cmd) (cursor uint64, words []string, err error) {
	parts, _ := reply.Val().([]any)
	if len(parts) != 2 {
		return 0, nil, cmp.Or(reply.Err(), errors.New("the reply to a scan makes no sense"))
	}
	if cursor, err = redis.NewCmdResult(parts[0], reply.Err()).Uint64(); err != nil {
		return 0, nil, err
	}
	words, err = redis.NewCmdResult(parts[1], nil).StringSlice()
	return cursor, words, err
}
