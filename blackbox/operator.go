package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// replace follows the operator's guide, for a voter that is still running and may lead.
func (c *cluster) replace() {
	spares := c.where(func(n *node) bool { return !n.used && n.voter })
	if len(spares) == 0 {
		return
	}
	old, fresh := pick(c.rng, []*node{c.leader(), c.shuffledVoters()[0]}), spares[0]
	c.remove(old)
	c.enlist(fresh)
	c.must(c.awaitExit(old, 0))
}

// grow adds a voter by way of a reader, has the leader freeze while the voters are even in number, and removes another.
func (c *cluster) grow() {
	spares := c.where(func(n *node) bool { return !n.used && !n.voter })
	if len(spares) == 0 {
		return
	}
	old, fresh := pick(c.rng, []*node{c.leader(), c.shuffledVoters()[0]}), spares[0]
	c.enlist(fresh)
	c.must(c.operate("member", "promote", fresh.Name))
	fresh.voter = true
	c.listAsVoter(fresh, true)
	c.freeze(time.Second, c.leader())
	c.must(c.await("/readyz", c.members()...))
	c.remove(old)
	c.must(c.awaitExit(old, 0))
}

// ghost replaces a voter that is cut off and runs on. Another voter then joins it, with a disk from before the change:
// the two still believe in the old members, and of three would be their majority.
func (c *cluster) ghost() {
	spares := c.where(func(n *node) bool { return !n.used && n.voter })
	if len(spares) == 0 {
		return
	}
	voters := c.shuffledVoters()
	old, forgetful, fresh := voters[0], voters[1], spares[0]
	c.remember(forgetful)
	c.split([]*node{old})
	old.member = false // so that the operator does not ask it
	old.process.doomed.Store(true)
	c.fault.Stopped = append(c.fault.Stopped, old.Name)
	var outage sync.WaitGroup
	if c.rng.IntN(2) == 0 { // the order must outlast some seconds without any leader
		c.setCut(c.nodes, voters)
		time.Sleep(time.Second)
		outage.Go(func() {
			time.Sleep(3 * time.Second)
			c.split([]*node{old})
		})
	}
	c.must(c.operate("member", "remove", old.Name))
	c.listAsVoter(old, false)
	outage.Wait()
	c.enlist(fresh)
	c.kill(forgetful)
	c.harm(forgetful, oldDisk)
	side := []*node{old, forgetful}
	c.split(side)
	c.fault.Cut, c.fault.Isolated = c.now(), namesOf(side)
	c.start(forgetful)
	time.Sleep(5 * time.Second)
	c.mend()
	time.Sleep(3 * time.Second)
	c.kill(old) // unless it has heard of its removal
}

// enlist starts a spare node, and makes it a member.
func (c *cluster) enlist(n *node) {
	n.member, n.used = true, true
	c.listAsVoter(n, n.voter)
	c.start(n)
	c.must(c.operate("member", "add", n.Name))
}

func (c *cluster) remove(n *node) {
	n.process.doomed.Store(true)
	c.fault.Stopped = append(c.fault.Stopped, n.Name)
	c.must(c.operate("member", "remove", n.Name))
	n.member = false
	c.listAsVoter(n, false)
}

var backupMark = regexp.MustCompile(`position +(\d+)\s+log hash +(\w+)`)

// backUp copies a node that has just woken up behind the others, restores the copy as a cluster of one, and records what that holds.
func (c *cluster) backUp() {
	n, file := pick(c.rng, c.members()), filepath.Join(*dir, "backup.perch")
	defer os.Remove(file)
	c.freeze(time.Second, n)
	op := &Op{Kind: backup, Args: []string{"backup"}}
	var mark []string
	err := persist(func() error {
		op.Call = c.now()
		out, err := perch(*patience, operatorsFile(), "backup", file, "--node", n.Name)
		if mark = backupMark.FindStringSubmatch(out); err == nil && mark == nil {
			err = fmt.Errorf("perch backup gave no position and hash: %s", out)
		}
		return err
	})
	if err == nil {
		op.Node, op.Return, op.From, op.Reply = n.Name, c.now(), position(mark[1]), mark[2]
		err = c.restore(file, op)
	}
	c.must(err)
	if err == nil {
		c.add(op)
	}
}

func (c *cluster) restore(file string, op *Op) error {
	n := c.newNode("restored", 0)
	n.member = true
	n.voter = true
	if err := errors.Join(c.writeFile(n.path(".toml"), []*node{n}, n), c.serve(n)); err != nil {
		return err
	}
	defer os.RemoveAll(n.path(""))
	defer c.kill(n)
	c.must(c.await("/healthz", n))
	if _, err := perch(*patience, n.path(".toml"), "restore", file); err != nil {
		return err
	}
	// The copy gets a recorder of its own, since its answers are not the cluster's.
	reader := (&load{recorder: &recorder{History: History{Prefix: c.Prefix}}}).helper()
	defer reader.hangUp()
	if err := reader.readAll(n.target, c.keysWritten()); err != nil {
		return err
	}
	for _, read := range reader.Ops {
		if read.answered() && c.family(read.Keys[0]) != "ttl" { // those go on ending in the copy
			op.Keys, op.Values = append(op.Keys, read.Keys...), append(op.Values, read.Values...)
		}
	}
	return nil
}

// importThroughTakeover stops an import early, and has it go on while the leader is killed.
func (c *cluster) importThroughTakeover() {
	op, file := &Op{Kind: bulk, Args: []string{"import"}}, filepath.Join(*dir, "import.tsv")
	var text strings.Builder
	for i := range 4000 {
		key, value := fmt.Sprint(c.Prefix, "import:", len(c.Faults), ":", i), fmt.Sprint(i, "~400")
		op.Keys, op.Values = append(op.Keys, key), append(op.Values, value)
		fmt.Fprintf(&text, "%s\t%s\n", key, inflate(value))
	}
	c.must(os.WriteFile(file, []byte(text.String()), 0o644))
	op.Call = c.now()
	_, _ = perch(200*time.Millisecond+c.upTo(1000), operatorsFile(), "import", file)
	done := make(chan error)
	go func() {
		_, err := perch(*patience, operatorsFile(), "import", file)
		if err != nil && *mixName == "flushes" && strings.Contains(err.Error(), "this cluster lacks") {
			// A FLUSHALL has deleted what the first run loaded, and journal/details/imports.md says to start again.
			c.must(os.Remove(file + ".place"))
			_, err = perch(*patience, operatorsFile(), "import", file)
		}
		op.Return = c.now()
		if err != nil {
			op.Err = "UNKNOWN"
		}
		done <- err
	}()
	time.Sleep(c.upTo(500))
	c.crash(c.leader())
	c.must(<-done)
	c.add(op)
}

// jumpClock restarts a voter with its wall clock an hour out, and makes it lead. It must go by the voters' median.
func (c *cluster) jumpClock() {
	n := c.shuffledVoters()[0]
	n.jump = pick(c.rng, []time.Duration{time.Hour, -time.Hour})
	c.crash(n)
	c.must(c.await("/readyz", n))
	c.must(c.operate("leader", "move", n.Name))
	time.Sleep(4 * time.Second)
	if info, _ := n.ask("INFO"); c.geo.promise != "" && !strings.Contains(info.text, "perch_clock:bad") {
		c.upset("%s does not say that its clock is %v out", n.Name, n.jump)
	}
	n.jump = 0
	c.crash(n)
}

// overload has clients ask every node for gigabytes that they never read, and send it writes as fast as it takes them.
// The writes are too many to record, so they are all repeats of one, on a key that is not the run's.
func (c *cluster) overload() {
	key := "ballast:" + c.Prefix
	c.must(persist(func() error { _, err := c.leader().ask("SET", key, "1~500000"); return err }))
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
	defer cancel()
	for _, n := range c.members() {
		for range 40 {
			go n.pester(ctx, false, "GET", key)
		}
		go n.pester(ctx, true, "TAGGED", "0", "ONCE", key, "SET", key+"2", "1")
	}
	<-ctx.Done()
	c.freeze(time.Second, c.leader())
}

func (t target) pester(ctx context.Context, listen bool, words ...string) {
	conn, err := t.dial()
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if listen {
		go func() { _, _ = io.Copy(io.Discard, conn) }()
	}
	// To encode each batch anew would take all of the harness's processors, and hold up its clients and links.
	for batch := bytes.Repeat(encode(words), 1000); sleep(ctx, 20*time.Millisecond); {
		conn.write(batch)
	}
}

// perch runs one of the operator's commands, and interrupts it at the limit.
func perch(limit time.Duration, config string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	command := exec.CommandContext(ctx, *binary, append(args, "--config", config)...)
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGINT) }, time.Second
	out, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("perch %s: %w: %s", strings.Join(args, " "), err, out)
	}
	return string(out), err
}

// recoverBare goes on from a bare majority whose disks are as the nodes left them, which must lose nothing.
func (c *cluster) recoverBare() {
	c.kill(c.members()...)
	bare := c.shuffledVoters()[c.tolerated():]
	c.start(bare...)
	c.must(c.await("/healthz", bare...))
	time.Sleep(4 * time.Second)
	c.expectWaiting(bare...)
	c.must(c.operate("recover", "--yes"))
	c.must(c.await("/readyz", bare...))
	time.Sleep(2 * time.Second)
	c.start(c.where(func(n *node) bool { return n.member && !slices.Contains(bare, n) })...)
}

func (c *cluster) moveLeader() {
	for _, n := range c.shuffledVoters()[:3] {
		c.must(c.operate("leader", "move", n.Name))
		time.Sleep(c.upTo(1000))
	}
}

// pins moves the responders of the busiest keys about, and freezes the one that has just been given them.
func (c *cluster) pins() {
	for range 4 {
		n := pick(c.rng, c.members())
		c.must(c.operate("roster", "pin", c.Prefix+"h", n.Name, c.readers()[0].Region))
		time.Sleep(c.upTo(700))
		c.freeze(c.upTo(700), n)
	}
	c.must(c.operate("roster", "strict", c.Prefix+"h", "100ms"))
	time.Sleep(2 * time.Second)
	c.must(c.operate("roster", "unpin", c.Prefix+"h"))
}
