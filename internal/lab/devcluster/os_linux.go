package devcluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// startTethered starts cmd so that it is killed if we die.
func startTethered(_ context.Context, cmd *exec.Cmd) error {
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	return cmd.Start()
}

// spinners is how many busy loops share a starved node's core.
const spinners = 24

// starve confines p to one core and crowds that core. Lowering p's priority
// would be simpler, but only root could raise it again.
func starve(ctx context.Context, p *process) (sustain func(), err error) {
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return nil, err
	}
	core := oneOf(all)
	var crowd []*process
	undo := func() {
		_ = each(crowd, func(s *process) error { s.kill(); return nil })
		if !p.exited() {
			_ = confine(p, &all) // fails only if p is exiting
		}
	}
	for err == nil && len(crowd) < spinners {
		var s *process
		if s, err = spawn(exec.Command("/bin/sh", "-c", "while :; do :; done"), nil, nil); err == nil {
			crowd = append(crowd, s)
			err = confine(s, &core)
		}
	}
	if err = errors.Join(err, confine(p, &core)); err != nil {
		undo()
		return nil, err
	}
	return func() { <-ctx.Done(); undo() }, nil
}

func oneOf(cores unix.CPUSet) (one unix.CPUSet) {
	for cpu, skip := 0, rand.N(cores.Count()); one.Count() == 0; cpu++ {
		if cores.IsSet(cpu) {
			if skip == 0 {
				one.Set(cpu)
			}
			skip--
		}
	}
	return one
}

// confine sets the cores of every thread of p. A new thread inherits the cores
// of the one that made it, so it looks again until it finds none.
func confine(p *process, cores *unix.CPUSet) error {
	done := map[int]bool{}
	for before := -1; len(done) > before; {
		before = len(done)
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.cmd.Process.Pid))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			done[id] = true
		}
	}
	return nil
}
