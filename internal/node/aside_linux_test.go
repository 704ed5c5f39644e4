package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestFullDiskNamesTheDataSetAsideAndKeepsIt(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("kept", "a", "b", "c")
	c.kill("a")
	c.damage("a")
	c.start("a")
	c.await(setAside(1), "a")
	aside := filepath.Join(c.path("a"), "damaged")
	before := c.fingerprint(aside)
	const room = 2 << 20
	c.check(unix.Prlimit(c.processes["a"].Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: room, Max: room}, nil))
	c.fill("b", 4, 32)
	c.exitCode("a")
	c.contains(c.log("a"), "move or remove "+aside)
	if _, err := os.Stat(aside); err != nil || c.fingerprint(aside) != before {
		t.Fatal("the data that was set aside has changed")
	}
}
