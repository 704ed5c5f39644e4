// This makes a WATCH of go-redis fail, and then a transaction that watches nothing. See watch_test.go.
package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	ctx := context.Background()
	region := "use"
	sentinels := os.Args[1:]
	var user, password string
	var tlsConfig *tls.Config

	// PAGE

	// WATCHING

	_ = reading
	pay := func(tx *redis.Tx) error {
		_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Incr(ctx, "coins").Err() })
		return err
	}
	for ; ; time.Sleep(100 * time.Millisecond) { // A busy machine may fail a command.
		if !strings.HasPrefix(fmt.Sprint(watching(ctx, pay, "perch:log")), "ERR") {
			continue
		}
		// With no keys, Watch only borrows the pool's one connection. TxPipelined would do so only under load.
		err := writer.Watch(ctx, pay)
		if errors.Is(err, redis.TxFailedErr) {
			fmt.Println("it met a conflict")
			return
		}
		if err == nil && watching(ctx, pay, "coins") == nil {
			fmt.Println("it ran")
			return
		}
	}
}
