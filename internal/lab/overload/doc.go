// Package overload holds only a benchmark, of what real nodes do under three times
// the load that they can carry:
//
//	go test ./internal/lab/overload -run '^$' -bench . -benchtime 1x
//
// It needs Linux, taskset and a quiet machine with a dozen cores or more.
package overload
