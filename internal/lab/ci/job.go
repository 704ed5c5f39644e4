package main

import (
	"errors"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"time"
)

// A job is one command, and what came of it.
type job struct {
	lane, name string
	cores      int // that it should have to itself
	command    []string
	env        []string

	pid        atomic.Int64 // 0 unless it runs
	began      time.Time
	took, cpu  time.Duration
	err        error
	transcript transcript
}

func (j *job) String() string { return j.lane + ": " + j.name }

func (j *job) logPath() string {
	return filepath.Join(outputDir, regexp.MustCompile(`\W+`).ReplaceAllString(j.String(), "-")+".log")
}

func (j *job) run(cores []int, isolate bool) { j.start(cores, isolate)() }

// start starts the job on some cores, or on all if none is given. The function that it returns waits for the end.
func (j *job) start(cores []int, isolate bool) (wait func()) {
	command := j.command
	if isolate {
		command = inOwnNetwork(command)
	}
	if len(cores) > 0 {
		command = onCores(cores, command)
	}
	// With a file, unlike a pipe, a process that a test leaves behind cannot hold up the job.
	file, err := os.Create(j.logPath())
	must(err)
	defer file.Close()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Env = append(os.Environ(), j.env...)
	cmd.Stdout, cmd.Stderr = file, file
	j.began = time.Now()
	if j.err = cmd.Start(); j.err != nil {
		return func() {}
	}
	j.pid.Store(int64(cmd.Process.Pid))
	return func() {
		ended := cmd.Wait()
		j.pid.Store(0)
		j.took = time.Since(j.began)
		j.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		text, unread := os.ReadFile(j.logPath())
		j.transcript = parse(text)
		j.err = errors.Join(ended, unread)
		log.Printf("%s %-4s %4.0f s, %5.0f s of CPU  %s", time.Now().Format(time.TimeOnly), verdict(j.err == nil), j.took.Seconds(), j.cpu.Seconds(), j)
	}
}

// moveTo changes the cores of a job that may be running.
func (j *job) moveTo(cores []int) {
	if pid := j.pid.Load(); pid != 0 {
		moveTree(int(pid), cores)
	}
}

func inOwnNetwork(command []string) []string {
	return append([]string{"unshare", "--net", "sh", "-c", `ip link set lo up && exec "$@"`, "sh"}, command...)
}
