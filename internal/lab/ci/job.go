package main

import (
	"errors"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

// A job is one command, and what came of it.
type job struct {
	lane, name string
	cores      int // that it may keep busy, or spareCores
	command    []string
	env        []string
	repeats    []string // the tests that the readme lane runs just as this job would

	began      time.Time
	took, cpu  time.Duration
	err        error
	transcript transcript
}

func (j *job) String() string { return j.lane + ": " + j.name }

func (j *job) logPath() string {
	return filepath.Join(outputDir, regexp.MustCompile(`\W+`).ReplaceAllString(j.String(), "-")+".log")
}

// start starts the job's command behind some words. The function that it returns waits for the end.
func (j *job) start(wrapper []string) (wait func()) {
	command := slices.Concat(wrapper, j.command)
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
	return func() {
		ended := cmd.Wait()
		j.took = time.Since(j.began)
		j.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		text, unread := os.ReadFile(j.logPath())
		j.transcript = parse(text)
		j.err = errors.Join(ended, unread)
		log.Printf("%s %-4s %4.0f s, %5.0f s of CPU  %s", time.Now().Format(time.TimeOnly), verdict(j.err == nil), j.took.Seconds(), j.cpu.Seconds(), j)
	}
}
