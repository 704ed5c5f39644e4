// Logconsumer prints every write to a Perch cluster, once and in order. When its node
// fails it goes on at another: positions are the same on all.
//
//	perch dev
//	go run ./examples/logconsumer
//
// A real consumer saves the log's name and the last id together with what it made of the entry,
// and passes them as -log and -after when it starts again. A restore or a forced recovery can give
// the same ids to other writes. It also changes that name, and the consumer then stops.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	nodes := flag.String("nodes", "127.0.0.1:6401,127.0.0.1:6402,127.0.0.1:6403", "the nodes to read from, nearest first")
	after := flag.String("after", "0", "the id of the last entry already handled")
	logID := flag.String("log", "", "the LOGID of the log that -after belongs to (default: that of the first node to answer)")
	count := flag.Int("count", -1, "stop after so many entries")
	flag.Parse()

	c := consumer{logID: *logID, last: *after, left: *count}
	for addresses, turn := strings.Split(*nodes, ","), 0; c.left != 0; turn++ {
		address := addresses[turn%len(addresses)]
		switch err := c.follow(context.Background(), address); {
		case redis.HasErrorPrefix(err, "position"):
			log.Fatalf("this consumer has fallen too far behind, and must start from a new copy: %v", err)
		case errors.Is(err, errOtherLog):
			log.Fatalf("this consumer must start from a new copy: %v", err)
		case err != nil:
			log.Printf("%s: %v; going on after %s at the next node", address, err, c.last)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

var errOtherLog = errors.New("the log has been restored or recovered, and may have lost entries")

type consumer struct {
	logID string
	last  string
	left  int
}

// follow reads from one node until that fails.
func (c *consumer) follow(ctx context.Context, address string) error {
	node := redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1})
	defer node.Close()
	if err := c.checkLog(ctx, node); err != nil {
		return err
	}
	for c.left != 0 {
		// BLOCK has a limit so that a node which has frozen is noticed.
		streams, err := node.XRead(ctx, &redis.XReadArgs{Streams: []string{"perch:log", c.last}, Count: 1000, Block: time.Second}).Result()
		if err != nil && !errors.Is(err, redis.Nil) {
			return err
		}
		// The name comes after the read, since a recovery can happen while that waits.
		if err := c.checkLog(ctx, node); err != nil {
			return err
		}
		if len(streams) == 0 {
			continue
		}
		for _, entry := range streams[0].Messages {
			if c.left == 0 {
				break
			}
			fmt.Printf("%s %q\n", entry.ID, words(entry.Values["command"].(string)))
			c.last, c.left = entry.ID, c.left-1
		}
	}
	return nil
}

// checkLog fails unless the node has the log that the consumer began with.
func (c *consumer) checkLog(ctx context.Context, node *redis.Client) error {
	id, err := node.Do(ctx, "LOGID").Text()
	switch {
	case err != nil:
		return err
	case c.logID == "":
		log.Printf("following the log %s", id)
		c.logID = id
	case id != c.logID:
		return fmt.Errorf("%w: it was %s, and is now %s", errOtherLog, c.logID, id)
	}
	return nil
}

// words reads a command, which is a RESP array of bulk strings.
func words(command string) (args []string) {
	_, rest, _ := strings.Cut(command, "\r\n")
	for rest != "" {
		header, body, _ := strings.Cut(rest, "\r\n")
		size, _ := strconv.Atoi(header[1:])
		args, rest = append(args, body[:size]), body[size+len("\r\n"):]
	}
	return args
}
