// Package movein copies a running Redis or Valkey into Perch, and compares the two.
//
// It reads by ordinary commands, a page at a time, so that it works with any version and any hosted
// service, and holds up no other client of the source. So the copy is not of one instant.
package movein

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/perchdb/perch/internal/data/kv"
)

const (
	keysPerScan    = 5000 // In Perch, each takes as long as a write.
	keysPerPage    = 512
	membersPerPage = 2000
)

// ErrDumpFile is for a file that Redis has saved.
var ErrDumpFile = errors.New("that is a Redis dump, which only Redis can read: start a redis-server on it, and give its address with --from redis://HOST:PORT")

// IsDumpFile goes by the name's ending.
func IsDumpFile(name string) bool {
	return strings.HasSuffix(name, ".rdb") || strings.HasSuffix(name, ".aof")
}

// A Server is read by Redis's commands. It may be a node of Perch.
type Server struct{ *redis.Client }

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

// Connect returns a server that has answered.
func Connect(ctx context.Context, options *redis.Options) (Server, error) {
	logging.Disable()
	options.Protocol = 2
	options.ReadTimeout = cmp.Or(options.ReadTimeout, time.Minute)
	s := Server{redis.NewClient(options)}
	if err := s.Ping(ctx).Err(); err != nil {
		return Server{}, errors.Join(fmt.Errorf("cannot use %s: %w", options.Addr, err), s.Close())
	}
	return s, nil
}

// ConnectSource refuses Perch, whose edge takes over Redis's address when applications move.
// A copy onto itself would delete each collection with only its first page read.
func ConnectSource(ctx context.Context, options *redis.Options) (Server, error) {
	s, err := Connect(ctx, options)
	if err != nil {
		return Server{}, err
	}
	hello, _ := s.Do(ctx, "HELLO", 2).Slice() // Redis 5 has no HELLO.
	if len(hello) > 1 && hello[1] == "perch" {
		err := fmt.Errorf("%s is a node or an edge of Perch: give the address of the Redis, or use perch backup and perch restore to copy a cluster", options.Addr)
		return Server{}, errors.Join(err, s.Close())
	}
	return s, nil
}

// LeftOut says what the server has, or knows of, that is not read.
func (s Server) LeftOut(ctx context.Context) []string {
	return leftOut(s.Info(ctx).Val(), s.Options().DB) // Some services allow no INFO.
}

func leftOut(info string, database int) (places []string) {
	for _, match := range regexp.MustCompile(`(?m)^db(\d+):keys=(\d+)`).FindAllStringSubmatch(info, -1) {
		if match[1] != fmt.Sprint(database) {
			places = append(places, fmt.Sprintf("the %s keys of database %s: end the address with /%[2]s for those", match[2], match[1]))
		}
	}
	if regexp.MustCompile(`,(subexpiry|keys_with_volatile_items)=[1-9]`).MatchString(info) {
		places = append(places, "the lifetimes of single fields of hashes, which Perch lacks: those fields will stay")
	}
	if strings.Contains(info, "cluster_enabled:1") {
		places = append(places, "the keys of this Redis Cluster's other masters: give each in turn")
	}
	return places
}

// eachPage visits all keys. One may come twice.
func (s Server) eachPage(ctx context.Context, visit func(keys []string) error) error {
	for cursor := uint64(0); ; {
		keys, next, err := s.Scan(ctx, cursor, "", keysPerScan).Result()
		if err != nil {
			return fmt.Errorf("scan %s: %w", s.Options().Addr, err)
		}
		for page := range slices.Chunk(keys, keysPerPage) {
			if err := visit(page); err != nil {
				return err
			}
		}
		if next == 0 {
			return nil
		}
		cursor = next
	}
}

// read returns keys with their first pages. One that is absent has the kind "none".
func (s Server) read(ctx context.Context, keys []string) ([]*item, error) {
	pipe := s.Pipeline()
	for _, key := range keys {
		pipe.Type(ctx, key)
		pipe.Do(ctx, "PTTL", key)
		pipe.StrLen(ctx, key)
	}
	asked := time.Now()
	headers, err := s.exec(ctx, pipe)
	if err != nil {
		return nil, err
	}
	items := make([]*item, len(keys))
	pages := make([]*redis.Cmd, len(keys))
	for i, key := range keys {
		kind, lifetime, size := headers[3*i].(*redis.StatusCmd), headers[3*i+1].(*redis.Cmd), headers[3*i+2].(*redis.IntCmd)
		it := &item{server: s, key: key, kind: kind.Val(), count: membersPerPage}
		millis, err := lifetime.Int64()
		if millis >= 0 {
			it.deadline = asked.UnixMilli() + millis
		}
		it.err = cmp.Or(kind.Err(), err, checkFits(key, it.kind, size.Val()))
		if it.err == nil && it.kind != absent {
			pages[i] = pipe.Do(ctx, it.pageCommand()...)
		}
		items[i] = it
	}
	if _, err := s.exec(ctx, pipe); err != nil {
		return nil, err
	}
	for i, page := range pages {
		if page != nil {
			items[i].takePage(ctx, page)
		}
	}
	return items, nil
}

// exec leaves the errors that the server replies with to their commands.
func (s Server) exec(ctx context.Context, pipe redis.Pipeliner) ([]redis.Cmder, error) {
	commands, _ := pipe.Exec(ctx) // Each command has its error.
	for _, command := range commands {
		if _, isReply := errors.AsType[redis.Error](command.Err()); command.Err() != nil && !isReply {
			return nil, fmt.Errorf("read from %s: %w", s.Options().Addr, command.Err())
		}
	}
	return commands, nil
}

func checkFits(key, kind string, size int64) error {
	if key == kv.StreamKey {
		return errors.New("that name is reserved for Perch's log")
	}
	if _, known := kinds[kind]; !known && kind != absent {
		return fmt.Errorf("its type is %s, which Perch lacks", kind)
	}
	if size > kv.MaxValueSize {
		return fmt.Errorf("its value has %d bytes, and the limit is %d", size, kv.MaxValueSize)
	}
	return nil
}
