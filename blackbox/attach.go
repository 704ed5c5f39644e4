package main

import (
	"context"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// attach loads a cluster that someone else runs and breaks. It uses only the nodes' client addresses, and only this
// machine's monotonic clock. Ctrl-C ends the load early, and the record is still judged.
func attach(ctx context.Context, rec *recorder) error {
	targets, err := readTargets(*clusterFile)
	if err != nil {
		return err
	}
	rec.Blind = true
	load, err := startLoad(rec, targets)
	if err != nil {
		return err
	}
	log.Printf("the load has begun, at %d nodes", len(targets))
	sleep(ctx, *duration)
	log.Printf("the load has ended; every node must serve within %v", *patience)
	return load.finish(targets)
}

// learnFaults reads what was done to the cluster, one fault to a line, with times in seconds since 1970:
//
//	pause-leader 1799076000.25 1799076005.25 use-1
//	cut          1799076020.00 1799076030.00 euw-1 euw-2
//
// A cut leaves its nodes without a majority for all of its span. Any other name stops them within its span.
func (h *History) learnFaults(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		if len(words) < 4 || slices.ContainsFunc(words[3:], func(node string) bool { _, ok := h.Logs[node]; return !ok }) {
			return fmt.Errorf("%q is not a name, two times and nodes of the record", line)
		}
		var span [2]time.Duration
		for i := range span {
			seconds, err := strconv.ParseFloat(words[1+i], 64)
			if err != nil {
				return err
			}
			span[i] = time.UnixMicro(int64(seconds * 1e6)).Sub(h.Began)
		}
		f := Fault{Name: words[0], Start: span[0], End: span[1], Stopped: words[3:]}
		if f.Name == "cut" {
			f.Cut, f.Healed, f.Isolated, f.Stopped = f.Start, f.End, f.Stopped, nil
		}
		h.Faults = append(h.Faults, f)
	}
	h.Blind = false
	return nil
}

// printSilences shows when each node acknowledged no write, and so whether the faults struck under load.
func (h *History) printSilences() {
	acks := map[string][]time.Duration{}
	for _, op := range h.Ops {
		if op.Kind == write && op.answered() {
			acks[op.Node] = append(acks[op.Node], op.Return)
		}
	}
	fmt.Printf("Over 1 s without an acknowledged write, in seconds from %.2f\n", float64(h.Began.UnixMilli())/1000)
	for _, node := range slices.Sorted(maps.Keys(acks)) {
		fmt.Printf("  %s:", node)
		times := slices.Sorted(slices.Values(acks[node]))
		for i := 1; i < len(times); i++ {
			if times[i]-times[i-1] > time.Second {
				fmt.Printf(" %.1f-%.1f", times[i-1].Seconds(), times[i].Seconds())
			}
		}
		fmt.Println()
	}
}
