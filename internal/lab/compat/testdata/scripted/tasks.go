package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hibiken/asynq"
)

// runTasks has a client and a server of asynq at each address. Some tasks are large, some are put off, and one fails at first.
func runTasks(addresses []string) {
	var runs atomic.Int64
	handler := asynq.HandlerFunc(func(ctx context.Context, task *asynq.Task) error {
		runs.Add(1)
		if retries, _ := asynq.GetRetryCount(ctx); task.Type() == "flaky" && retries == 0 {
			return errors.New("not yet")
		}
		return nil
	})
	var clients []*asynq.Client
	for _, address := range addresses {
		redis := asynq.RedisClientOpt{Addr: address}
		clients = append(clients, asynq.NewClient(redis))
		server := asynq.NewServer(redis, asynq.Config{
			LogLevel:                 asynq.FatalLevel,
			DelayedTaskCheckInterval: 200 * time.Millisecond,
			RetryDelayFunc:           func(int, error, *asynq.Task) time.Duration { return 0 },
		})
		check(server.Start(handler))
		defer server.Shutdown()
	}
	const plain = 60
	keep := asynq.Retention(time.Hour)
	for i := range plain {
		task := asynq.NewTask("mail", []byte(strings.Repeat("x", 200*i)))
		_, err := clients[i%len(clients)].Enqueue(task, keep, asynq.ProcessIn(time.Duration(i%2)*time.Second))
		check(err)
	}
	for i, client := range clients {
		if _, err := client.Enqueue(asynq.NewTask("flaky", nil), keep, asynq.TaskID("only")); errors.Is(err, asynq.ErrTaskIDConflict) != (i > 0) {
			log.Fatalf("copy %d of a task: %v", i, err)
		}
	}
	inspector := asynq.NewInspector(asynq.RedisClientOpt{Addr: addresses[len(addresses)-1]})
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		queue, err := inspector.GetQueueInfo("default")
		check(err)
		if queue.Completed > plain || time.Now().After(deadline) {
			fmt.Println("ran", queue.Completed, "tasks", runs.Load(), "times")
			return
		}
	}
}
