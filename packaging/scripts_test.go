package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/tool"
)

// callsOf runs one of the package's scripts as on a live machine, and returns what it would have changed.
// Its PATH has only programs that note their arguments.
func callsOf(t *testing.T, script, action, limit string) string {
	tool.Need(t, "dpkg-deb")
	dir := t.TempDir()
	text := strings.ReplaceAll(run(t, dir, "dpkg-deb", "--info", debianPath, script), "/run/systemd/system", dir)
	const stub = "#!/bin/sh\nif [ \"$1\" = -n ]; then echo $LIMIT; else echo \"${0##*/} $*\" >>calls; fi\n"
	for _, program := range []string{"grep", "useradd", "sysctl", "systemctl"} {
		check(t, os.WriteFile(filepath.Join(dir, program), []byte(stub), 0o755))
	}
	cmd := exec.Command("/bin/sh", "-c", text, script, action)
	cmd.Dir, cmd.Env = dir, []string{"PATH=" + dir, "LIMIT=" + limit}
	check(t, cmd.Run())
	calls, _ := os.ReadFile(filepath.Join(dir, "calls")) // There may be none.
	return string(calls)
}

func TestThePackageRaisesItsLimitsAndItsRemovalStopsItsUnits(t *testing.T) {
	for _, c := range []struct {
		script, action, limit, call string
		isMade                      bool
	}{
		{"postinst", "configure", "212992", "sysctl --quiet --system --pattern ^net.core.rmem_max$", true},
		{"postinst", "configure", "212992", "sysctl --quiet --system --pattern ^net.core.wmem_max$", true},
		{"postinst", "configure", "67108864", "sysctl", false},
		{"prerm", "remove", "", "systemctl stop perch-edge.service perch@*.service", true},
		{"prerm", "remove", "", "systemctl disable perch-edge.service perch@.service", true},
		{"prerm", "upgrade", "", "systemctl", false},
	} {
		if calls := callsOf(t, c.script, c.action, c.limit); strings.Contains(calls, c.call) != c.isMade {
			t.Errorf("%+v made these calls:\n%s", c, calls)
		}
	}
}
