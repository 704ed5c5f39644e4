package main

import (
	"errors"
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// These faults know nothing of a data folder but that damaged/ is where a node sets data aside. At most a minority of
// voters is harmed at a time, and only one when all restart, as docs/guarantees.md allows.

// A harm changes a stopped node's folder, of which it has an older copy, and says what it did.
type harm func(c *cluster, folder, old string) string

var harms = []harm{cutEnd, cutEnd, zeroEnd, zeroEnd, flipBit, loseFile, oldFile, oldFile, oldFiles, oldSubfolder, oldSubfolder, loseSubfolder}

func cutEnd(c *cluster, folder, _ string) string {
	return c.rewrite(folder, "cut", func(b []byte, at int) []byte { return b[:at] })
}

func zeroEnd(c *cluster, folder, _ string) string {
	return c.rewrite(folder, "zeroed", func(b []byte, at int) []byte { clear(b[at:]); return b })
}

func flipBit(c *cluster, folder, _ string) string {
	return c.rewrite(folder, "flipped", func(b []byte, at int) []byte { b[at] ^= 1 << c.rng.IntN(8); return b })
}

// anyFile picks a kind of file first, going by names without their numbers, so that tables do not crowd out the rest.
// Half the time it then takes the kind's newest. It returns "" if no file has a byte.
func (c *cluster) anyFile(folder string) string {
	files, _ := list(folder)
	kinds := map[string][]string{}
	for _, name := range files {
		if info, err := os.Stat(filepath.Join(folder, name)); err == nil && info.Size() > 0 {
			kind := numbers.ReplaceAllString(name, "")
			kinds[kind] = append(kinds[kind], name)
		}
	}
	if len(kinds) == 0 {
		return ""
	}
	files = kinds[pick(c.rng, slices.Sorted(maps.Keys(kinds)))]
	return pick(c.rng, []string{files[len(files)-1], pick(c.rng, files)})
}

var numbers = regexp.MustCompile(`\d+`)

// rewrite edits a file, from near its end as often as from anywhere.
func (c *cluster) rewrite(folder, verb string, edit func(b []byte, at int) []byte) string {
	name := c.anyFile(folder)
	b, err := os.ReadFile(filepath.Join(folder, name))
	if err != nil {
		return "nothing"
	}
	used := max(len(strings.TrimRight(string(b), "\x00")), 1) // Zeros may be room for later writes.
	at := used - 1 - c.rng.IntN(min(used, pick(c.rng, []int{64, 4096, used, used})))
	c.must(os.WriteFile(filepath.Join(folder, name), edit(b, at), 0o644))
	return fmt.Sprintf("%s %s at %d of %d", verb, name, at, len(b))
}

func loseFile(c *cluster, folder, _ string) string { return c.lose(folder, c.anyFile(folder)) }

func loseSubfolder(c *cluster, folder, _ string) string {
	return c.lose(folder, c.anySubfolder(folder))
}

func (c *cluster) anySubfolder(folder string) string {
	if _, subfolders := list(folder); len(subfolders) > 0 {
		return pick(c.rng, subfolders)
	}
	return "."
}

func (c *cluster) lose(folder, name string) string {
	c.must(os.RemoveAll(filepath.Join(folder, name)))
	return "lost " + name
}

// oldFile puts back one old file, or one that has since been removed.
func oldFile(c *cluster, folder, old string) string {
	name := c.anyFile(old)
	c.must(copyFile(filepath.Join(folder, name), filepath.Join(old, name)))
	return "old " + name
}

// oldFiles lays a few, half or all of the old files over the new.
func oldFiles(c *cluster, folder, old string) string {
	files, _ := list(old)
	odds := pick(c.rng, []int{1, 2, 6})
	files = slices.DeleteFunc(files, func(string) bool { return c.rng.IntN(odds) > 0 })
	for _, name := range files {
		c.must(copyFile(filepath.Join(folder, name), filepath.Join(old, name)))
	}
	return fmt.Sprint(len(files), " old files")
}

func oldSubfolder(c *cluster, folder, old string) string {
	name := c.anySubfolder(old)
	c.must(copyFolder(filepath.Join(folder, name), filepath.Join(old, name)))
	return "old " + name + "/"
}

func oldDisk(c *cluster, folder, old string) string {
	c.must(copyFolder(folder, old))
	return "an old disk"
}

func emptyDisk(c *cluster, folder, _ string) string {
	c.must(os.RemoveAll(folder))
	return "an empty disk"
}

// anyHarm mostly does one harm, since a second often makes plain what the first would have hidden.
func anyHarm(c *cluster, folder, old string) string {
	done := pick(c.rng, harms)(c, folder, old)
	for c.rng.IntN(4) == 0 {
		done += ", " + pick(c.rng, harms)(c, folder, old)
	}
	return done
}

func list(folder string) (files, subfolders []string) {
	_ = fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
		case strings.HasPrefix(name, "damaged"):
			return fs.SkipDir
		case entry.IsDir():
			subfolders = append(subfolders, name)
		default:
			files = append(files, name)
		}
		return nil
	})
	return files, subfolders
}

func copyFile(to, from string) error {
	b, err := os.ReadFile(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // a node that was being frozen has just removed it
	}
	return errors.Join(err, os.MkdirAll(filepath.Dir(to), 0o755), os.WriteFile(to, b, 0o644))
}

func copyFolder(to, from string) error {
	err := os.RemoveAll(to)
	files, _ := list(from)
	for _, name := range files {
		err = errors.Join(err, copyFile(filepath.Join(to, name), filepath.Join(from, name)))
	}
	return err
}

// remember takes an old copy of each node's folder. Half the time they are first cut off, so that a leader's copy
// holds entries that will never be chosen. A frozen node goes on with the same files, and a killed one begins new ones.
func (c *cluster) remember(nodes ...*node) {
	if c.rng.IntN(2) == 0 {
		c.split(nodes)
		time.Sleep(time.Second)
	}
	c.signal(syscall.SIGSTOP, nodes...)
	time.Sleep(100 * time.Millisecond)
	for _, n := range nodes {
		c.must(copyFolder(n.path(".old"), n.path("")))
	}
	c.signal(syscall.SIGCONT, nodes...)
	if c.rng.IntN(2) == 0 {
		c.kill(nodes...)
		c.start(nodes...)
	}
	c.mend()
	c.must(c.await("/readyz", c.members()...))
}

// harm keeps a copy of what the node will start from, as evidence.
func (c *cluster) harm(n *node, h harm) {
	c.must(os.RemoveAll(filepath.Join(n.path(""), "damaged")))
	done, evidence := h(c, n.path(""), n.path(".old")), n.path(fmt.Sprintf(".harmed-at-%.0f", c.now().Seconds()))
	log.Printf("%6.1fs   %s: %s", c.now().Seconds(), n.Name, done)
	c.must(copyFolder(evidence, n.path("")))
}

// awaitScrub waits until no damage can lie hidden, so that the next fault does not make it a majority's.
func (c *cluster) awaitScrub(nodes ...*node) {
	for _, n := range nodes {
		c.must(persist(func() error {
			metrics, err := n.get("/metrics")
			if err == nil && strings.Contains(metrics, "\nperch_disk_scrubs_total 0\n") {
				err = fmt.Errorf("%s has not finished a scrub", n.Name)
			}
			return err
		}))
	}
}

// spoilDisks harms a minority with the leader in it, and every reader, three times over.
func (c *cluster) spoilDisks() {
	nodes := append(c.minority(), c.readers()...)
	c.remember(nodes...)
	for range 3 {
		time.Sleep(time.Second + c.upTo(1500)) // for the clients to audit what the nodes now hold
		c.kill(nodes...)
		for _, n := range nodes {
			c.harm(n, anyHarm)
		}
		c.start(nodes...)
		c.awaitScrub(nodes...)
		if c.await("/readyz", c.members()...) != nil {
			return
		}
	}
}

// forget harms one voter's disk. A minority is cut off beforehand, so that the latest writes are on a bare majority, of
// which this voter then forgets them. It and those behind make a majority, and get time to misuse that.
func (c *cluster) forget(h harm, killAll bool) {
	voters := c.shuffledVoters()
	n, behind, witnesses := voters[0], voters[1:1+c.tolerated()], voters[1+c.tolerated():]
	c.remember(n)
	c.split(behind)
	time.Sleep(4 * time.Second)
	victims := []*node{n}
	if killAll {
		victims = c.members()
	}
	c.kill(victims...)
	c.harm(n, h)
	c.reset()
	c.split(witnesses)
	c.fault.Cut, c.fault.Isolated = c.now(), namesOf(c.members())
	c.start(victims...)
	time.Sleep(5 * time.Second)
	c.expectWaiting(c.members()...)
	c.mend()
}

// spoilOneOfAll restarts all nodes, one with a harmed disk. If that counts as empty, three voters wait for perch
// recover, which must lose nothing from two sound disks.
func (c *cluster) spoilOneOfAll() {
	c.forget(anyHarm, true)
	if len(c.voters()) == 3 {
		time.Sleep(5 * time.Second)
		_ = c.operate("recover", "--yes") // refused, if they did not need it
	}
	c.awaitScrub(c.members()...)
}

// interruptCatchUp empties a voter, and then breaks its connections and kills it while it fetches a snapshot.
func (c *cluster) interruptCatchUp() {
	n := c.shuffledVoters()[0]
	c.kill(n)
	c.harm(n, emptyDisk)
	for range 5 {
		c.start(n)
		time.Sleep(c.upTo(1000))
		c.reset()
		time.Sleep(c.upTo(1500))
		c.kill(n)
	}
	c.start(n)
}

// dripSnapshot empties a node. The first peer to send it much then only trickles, until the node is ready.
func (c *cluster) dripSnapshot() {
	n := pick(c.rng, c.members())
	c.kill(n)
	c.harm(n, emptyDisk)
	c.setDrip(n)
	c.start(n)
	c.must(c.await("/readyz", n))
	c.setDrip(nil)
}

// rot flips bits under a running voter, while the readers, with empty disks, need a snapshot from someone.
func (c *cluster) rot() {
	n := pick(c.rng, []*node{c.leader(), c.voters()[0]})
	c.signal(syscall.SIGSTOP, n)
	time.Sleep(100 * time.Millisecond)
	for range 6 {
		log.Printf("%6.1fs   %s: %s", c.now().Seconds(), n.Name, flipBit(c, n.path(""), ""))
	}
	c.signal(syscall.SIGCONT, n)
	c.kill(c.readers()...)
	for _, reader := range c.readers() {
		c.harm(reader, emptyDisk)
	}
	c.start(c.readers()...)
	c.must(c.await("/readyz", c.members()...))
	c.crash(n) // some files are checked only at a start
	c.awaitScrub(n)
}

// failDisks has Linux refuse the nodes' writes to files. Each must exit with status 1, and come back with its data.
func (c *cluster) failDisks(nodes ...*node) {
	if _, err := exec.LookPath("prlimit"); err != nil {
		log.Print("no disk fails without prlimit")
		return
	}
	c.fault.Stopped = append(c.fault.Stopped, namesOf(nodes)...)
	for _, n := range nodes {
		n.process.doomed.Store(true)
		c.must(exec.Command("prlimit", "--fsize=1", "--pid", strconv.Itoa(n.process.Process.Pid)).Run())
	}
	for _, n := range nodes {
		c.must(c.awaitExit(n, 1))
	}
	c.start(nodes...)
}
