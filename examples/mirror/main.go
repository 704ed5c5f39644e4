// Mirror keeps a copy of the keys with a prefix, and their history, with a stock client. It starts from an export,
// and then applies the effects of each entry of perch:log:PREFIX. So the copy is always one that the log has had.
//
//	perch dev
//	go run ./examples/mirror -config perch-dev/cluster.toml -prefix ent:     # prints the keys of each change
//	go run ./examples/mirror -at 81233 ent:77                                # what player 77 had at that position
//
// It may be killed at any time, and goes on from its folder. A group keeps its entries from being trimmed meanwhile.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/examples/mirror/model"
)

func main() {
	var m mirror
	nodes := flag.String("nodes", "127.0.0.1:6401,127.0.0.1:6402,127.0.0.1:6403", "the nodes or edges to read from, nearest first")
	at := flag.Int64("at", -1, "print the named keys, or all, as of this position, and exit")
	flag.StringVar((*string)(&m.folder), "dir", "mirror-data", "the folder for exports and entries")
	flag.StringVar(&m.prefix, "prefix", "ent:", "of the keys to copy")
	flag.StringVar(&m.group, "group", "mirror", "this consumer's name")
	flag.StringVar(&m.config, "config", "cluster.toml", "the cluster file, for perch export")
	flag.StringVar(&m.perch, "perch", "perch", "the program")
	flag.Parse()

	if *at >= 0 {
		past, err := m.folder.load(*at)
		if err == nil && past.known < *at {
			err = fmt.Errorf("the history has no position %d: it ends at %d, or has a gap from there", *at, past.known)
		}
		if err != nil {
			log.Fatal(err)
		}
		past.print(*at, flag.Args())
		return
	}
	var err error
	if m.copy, err = m.folder.load(math.MaxInt64); err != nil && !errors.Is(err, errNoExport) {
		log.Fatal(err)
	}
	for addresses, turn := strings.Split(*nodes, ","), 0; ; turn++ {
		address := addresses[turn%len(addresses)]
		switch err := m.follow(context.Background(), address); {
		case errors.Is(err, errCannotGoOn):
			log.Fatal(err)
		case errors.Is(err, model.ErrReload), redis.HasErrorPrefix(err, "position"):
			log.Printf("starting from a new export: %v", err)
			m.copy = nil
		default:
			log.Printf("%s: %v", address, err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

var errCannotGoOn = errors.New("the mirror cannot go on")

type mirror struct {
	folder                       folder
	prefix, group, config, perch string

	copy *snapshot // nil until there is an export
}

func (m *mirror) stream() string { return "perch:log:" + m.prefix }

// follow reads from one node until that fails.
func (m *mirror) follow(ctx context.Context, address string) error {
	node := redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1, ReadTimeout: 5 * time.Second})
	defer node.Close()
	if m.copy == nil {
		if err := m.export(ctx, node); err != nil {
			return err
		}
	}
	if m.copy.Prefix != m.prefix {
		return fmt.Errorf("%w: its folder has the prefix %q", errCannotGoOn, m.copy.Prefix)
	}
	for marked, markedAt := int64(-1), (time.Time{}); ; {
		// BLOCK has a limit, so that a frozen node is noticed and a quiet prefix gets its bookmarks.
		streams, err := node.XRead(ctx, &redis.XReadArgs{Streams: []string{m.stream(), fmt.Sprint(m.copy.known)}, Block: time.Second}).Result()
		if err != nil && !errors.Is(err, redis.Nil) {
			return err
		}
		// The log's name comes after the read, since a recovery can happen while that waits.
		if id, err := node.Do(ctx, "LOGID").Text(); err != nil {
			return err
		} else if id != m.copy.LogID {
			return fmt.Errorf("%w: the log has been restored or recovered, and its positions may stand for other writes", errCannotGoOn)
		}
		for _, stream := range streams {
			if err := m.take(stream.Messages); err != nil {
				return err
			}
		}
		if m.copy.known != marked && time.Since(markedAt) > time.Second { // It takes a write's time.
			marked, markedAt = m.copy.known, time.Now()
			if err := m.mark(ctx, node, fmt.Sprint(marked)); err != nil {
				return err
			}
		}
	}
}

// export has the group come first, so that no entry after the export's position can be trimmed while that is written.
func (m *mirror) export(ctx context.Context, node *redis.Client) error {
	if err := m.mark(ctx, node, "$"); err != nil {
		return err
	}
	err := m.folder.addExport(func(path string) error {
		program := exec.CommandContext(ctx, m.perch, "export", "--config", m.config, path)
		if m.prefix != "" {
			program.Args = append(program.Args, "--prefix", m.prefix)
		}
		program.Stdout, program.Stderr = os.Stderr, os.Stderr
		return program.Run()
	})
	if err == nil {
		m.copy, err = m.folder.load(math.MaxInt64)
	}
	return err
}

// mark lets the entries through an id be trimmed.
func (m *mirror) mark(ctx context.Context, node *redis.Client, id string) error {
	err := node.XGroupSetID(ctx, m.stream(), m.group, id).Err()
	if redis.HasErrorPrefix(err, "NOGROUP") {
		return node.XGroupCreate(ctx, m.stream(), m.group, id).Err()
	}
	return err
}

// take saves some entries before it shows them.
func (m *mirror) take(messages []redis.XMessage) error {
	entries := make([]entry, len(messages))
	for i, message := range messages {
		field := func(name string) string {
			text, _ := message.Values[name].(string)
			return text
		}
		e := entry{User: field("user"), Effects: []byte(field("effects"))}
		e.Position, _ = strconv.ParseInt(strings.TrimSuffix(message.ID, "-0"), 10, 64)
		e.Time, _ = strconv.ParseInt(field("time"), 10, 64)
		e.Closed, _ = strconv.ParseInt(field("closed"), 10, 64)
		if _, hasEffects := message.Values["effects"]; !hasEffects && field("time") != "" { // A bookmark has neither.
			return fmt.Errorf("%w: entry %s has no effects, so run perch upgrade", errCannotGoOn, message.ID)
		}
		entries[i] = e
	}
	if err := m.folder.append(m.copy, entries); err != nil {
		return fmt.Errorf("%w: %w", errCannotGoOn, err)
	}
	for i, e := range entries {
		if err := m.copy.apply(e); errors.Is(err, model.ErrReload) {
			return err
		} else if err != nil {
			return fmt.Errorf("%w: %w", errCannotGoOn, err)
		}
		if changed := model.Split(messages[i].Values["keys"].(string))[0]; len(changed) > 0 {
			m.copy.print(e.Position, changed)
		}
	}
	return nil
}

// print gives one line of JSON. Without any names, that has all keys.
func (s *snapshot) print(position int64, names []string) {
	shown := model.Keys{}
	for _, name := range names {
		shown[name] = s.keys.Get(name, s.closed)
	}
	if len(names) == 0 {
		for name := range s.keys {
			if value := s.keys.Get(name, s.closed); value != nil {
				shown[name] = value
			}
		}
	}
	if err := json.NewEncoder(os.Stdout).Encode(map[string]any{"position": position, "keys": shown}); err != nil {
		log.Fatal(err)
	}
}
