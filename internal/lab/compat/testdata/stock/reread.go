// This closes a connection of go-redis behind a transaction of reads, as it does itself when it hears of a new master. See slow_test.go.
package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

var lost atomic.Bool

type losingConn struct{ net.Conn }

func (c losingConn) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("\r\nexec\r\n")) && !lost.Swap(true) {
		defer c.Close()
	}
	return c.Conn.Write(data)
}

type losingHook struct{}

func (losingHook) ProcessHook(next redis.ProcessHook) redis.ProcessHook { return next }

func (losingHook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return next
}

func (losingHook) DialHook(next redis.DialHook) redis.DialHook {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := next(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return losingConn{conn}, nil
	}
}

func main() {
	ctx := context.Background()
	region := "use"
	sentinels := os.Args[1:]
	var user, password string
	var tlsConfig *tls.Config

	// PAGE

	reader.AddHook(losingHook{})
	for ; ; time.Sleep(100 * time.Millisecond) { // A busy machine may fail a command.
		if writer.Set(ctx, "coins", 60, 0).Err() != nil {
			continue
		}
		lost.Store(false)
		var coins *redis.StringCmd
		err := reading(func() error {
			read := reader.TxPipeline()
			coins = read.Get(ctx, "coins")
			_, err := read.Exec(ctx)
			return err
		})
		if errors.Is(err, net.ErrClosed) {
			fmt.Println("it gave up:", err)
			return
		}
		if err == nil && lost.Load() {
			fmt.Println("lost once, then read", coins.Val())
			return
		}
	}
}
