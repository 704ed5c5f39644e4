package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// stopTimeout is how long a process may take to end after SIGTERM.
const stopTimeout = 30 * time.Second

// runOne returns the run's line. It keeps the run's folder, but not the nodes' data, unless
// something went wrong.
func (s *session) runOne(ctx context.Context, c benchCase, binary string, cores slot) string {
	number := s.runs.Add(1)
	dir := filepath.Join(s.dir, fmt.Sprintf("%03d", number))
	figures, err := s.measure(ctx, c, binary, cores, dir)
	if err == nil {
		err = removeData(dir)
	}
	if err != nil {
		s.failed.Add(1)
		figures = fmt.Sprintf("FAILED (%v; see %s) %s", err, dir, figures)
	}
	return fmt.Sprintf("%03d %s %s %s load=%s", number, c.name, filepath.Base(binary), figures, loadAverage())
}

func (s *session) measure(ctx context.Context, c benchCase, binary string, cores slot, dir string) (figures string, err error) {
	if binary, err = filepath.Abs(binary); err != nil {
		return "", err
	}
	if err := os.MkdirAll(s.dir, 0o755); err != nil {
		return "", err
	}
	// This fails if the folder exists, where a cluster would continue from its data.
	if err := os.Mkdir(dir, 0o755); err != nil {
		return "", err
	}
	cluster := filepath.Join(dir, "cluster")
	dev := slices.Concat([]string{"dev", "--dir", cluster, "--port", "0", "--no-sentinel", "--binary", binary}, c.dev)
	stop, err := s.startCluster(ctx, cores.cluster, filepath.Join(dir, "dev.txt"), dev)
	if err != nil {
		return "", err
	}
	defer stop()

	config := []string{"--config", filepath.Join(cluster, "cluster.toml")}
	for _, args := range c.setUp {
		if out, err := command(ctx, "", binary, slices.Concat(args, config)).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%s: %w: %s", args, err, lastLine(out))
		}
	}
	bench := command(ctx, cores.generator, s.generator, slices.Concat([]string{"bench"}, config, c.bench))
	var complaints bytes.Buffer
	bench.Stderr = &complaints
	report, benchErr := bench.Output()
	if benchErr != nil {
		benchErr = errors.New(lastLine(complaints.Bytes()))
	}
	roster, _ := command(ctx, "", binary, slices.Concat([]string{"roster", "show"}, config)).CombinedOutput() // only for the record
	err = os.WriteFile(filepath.Join(dir, "bench.txt"), slices.Concat(complaints.Bytes(), report, []byte("\n"), roster), 0o644)
	return shorten(lastLine(report)), errors.Join(benchErr, err)
}

// startCluster returns once `perch dev` has said that it is ready.
func (s *session) startCluster(ctx context.Context, cores, logPath string, args []string) (stop func(), _ error) {
	log, err := os.Create(logPath)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }() // the process has its own copy
	ctx, cancel := context.WithCancel(ctx)
	dev := command(ctx, cores, s.generator, args)
	dev.Stdout = log
	dev.Stderr = log
	if err := dev.Start(); err != nil {
		cancel()
		return nil, err
	}
	ended := make(chan struct{})
	go func() {
		_ = dev.Wait() // its log tells why
		close(ended)
	}()
	stop = func() {
		cancel()
		<-ended
	}
	for {
		select {
		case <-ended:
			stop()
			said, _ := os.ReadFile(logPath)
			return nil, errors.New(lastLine(said))
		case <-time.After(100 * time.Millisecond):
		}
		if said, _ := os.ReadFile(logPath); bytes.Contains(said, []byte("\nReady.")) {
			return stop, nil
		}
	}
}

// command makes a process that runs on the given cores, and is asked to stop when ctx ends.
func command(ctx context.Context, cores, binary string, args []string) *exec.Cmd {
	words := append([]string{binary}, args...)
	if cores != "" {
		words = append([]string{"taskset", "--cpu-list", cores}, words...)
	}
	cmd := exec.CommandContext(ctx, words[0], words[1:]...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = stopTimeout
	return cmd
}

// removeData removes the nodes' data folders, and leaves their logs.
func removeData(dir string) error {
	cluster := filepath.Join(dir, "cluster")
	entries, err := os.ReadDir(cluster)
	for _, entry := range entries {
		if entry.IsDir() {
			err = errors.Join(err, os.RemoveAll(filepath.Join(cluster, entry.Name())))
		}
	}
	return err
}

func lastLine(out []byte) string {
	text := strings.TrimSpace(string(out))
	return text[strings.LastIndexByte(text, '\n')+1:]
}

// shorten drops from the last line of `perch bench` what the case's name or the report tells.
// What is left is in milliseconds, and is a p99 unless its name says otherwise.
func shorten(line string) string {
	omitted := []string{
		"steady", "hot", "regional", "client", "seed", "reads_per_s", "writes_per_s",
		"read_p999_ms", "uncontended_p99_ms", "stall_ms",
	}
	kept := slices.DeleteFunc(strings.Fields(line), func(field string) bool {
		name, _, _ := strings.Cut(field, "=")
		return slices.Contains(omitted, name)
	})
	return strings.NewReplacer("_p99_ms=", "=", "_ms=", "=").Replace(strings.Join(kept, " "))
}

// loadAverage returns the machine's, over the last minute, where Linux tells it.
func loadAverage() string {
	text, err := os.ReadFile("/proc/loadavg")
	if err != nil {
		return "-"
	}
	first, _, _ := strings.Cut(string(text), " ")
	return first
}
