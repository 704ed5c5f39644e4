// Package search plays random faults against whole clusters in a bubble: real nodes, edges, go-redis and the
// Go client. Package history judges what the clients saw, and the log that the nodes end with.
//
//	go test ./internal/lab/bubble/search -seeds 1000 -timeout 0
//
// A seed fixes the cluster, the faults and each client's commands, but not the order of goroutines. So a
// failure prints its faults and the nodes' log, and may take several runs to come back:
//
//	go test ./internal/lab/bubble/search -run 'TestSeeds$' -first 17 -seeds 1 -count 20
//
// TestSeedsWithShares adds nodes with shares, stalled disks, evictions and FLUSHALL.
package search
