package operate

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/vault"
)

// backedUp is a stopped cluster with one scheduled full backup.
type backedUp struct {
	*cluster
	keyPath string
	vault   vault.Vault
	full    vault.Object
}

// backUpOnSchedule makes a key file with or without the cluster file.
func backUpOnSchedule(t *testing.T, namesCluster bool) backedUp {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	secured := startCluster(t, 1, access.User{Name: "game", PasswordHash: hashOf(t, oldPassword)})
	b := backedUp{cluster: secured, keyPath: filepath.Join(t.TempDir(), "backup.key")}
	makeKey := exec.Command(harness.Perch(), "backup", "key", b.keyPath)
	if namesCluster {
		makeKey.Args = append(makeKey.Args, "--config", b.path(0, ".toml"))
	}
	line, err := makeKey.Output()
	check(t, err)
	public := strings.Split(string(line), `"`)[1]
	b.file.Backup = &config.Backup{To: t.TempDir(), PublicKeys: []string{public}, Every: 1e5 * time.Hour, LogEvery: 200 * time.Millisecond, Keep: time.Hour}
	b.stop(0)
	b.writeFile(0)
	b.start(0, harness.Perch())
	b.vault, err = vault.Open(b.file.Backup.To)
	check(t, err)
	eventually(t, "a full backup is stored", func() bool {
		if all, _ := b.vault.Catalogs(t.Context()); len(all) > 0 && len(all[0].Fulls) > 0 {
			b.full = all[0].Fulls[0]
		}
		return b.full.HasReceipt()
	})
	b.stop(0)
	return b
}

// forge stores the full backup again with only the public key. A forger could as well store any other content.
func (b backedUp) forge() {
	private, err := age.ParseIdentities(strings.NewReader(strings.Split(textOf(b.keyPath), "-----")[0]))
	check(b.t, err)
	var content bytes.Buffer
	check(b.t, b.vault.Read(b.t.Context(), b.full, private, func(r io.Reader) error {
		_, err := content.ReadFrom(r)
		return err
	}))
	old, err := filepath.Glob(filepath.Join(b.file.Backup.To, "*"))
	check(b.t, err)
	for _, path := range old {
		check(b.t, os.RemoveAll(path))
	}
	public, err := b.file.Backup.Recipients()
	check(b.t, err)
	check(b.t, b.vault.Write(b.t.Context(), b.full, &content, 0, public))
}

func (b backedUp) extract(keyPath string, flags ...string) (string, error) {
	args := []string{"backup", "extract", b.file.Backup.To, filepath.Join(b.t.TempDir(), "out"), "--key", keyPath}
	out, err := exec.Command(harness.Perch(), append(args, flags...)...).CombinedOutput()
	return string(out), err
}

func TestAKeyFileWithTheAuthorityRefusesAForgedBackup(t *testing.T) {
	t.Parallel()
	b := backUpOnSchedule(t, false)
	withAuthority := b.keyPath + ".checked"
	check(t, os.WriteFile(withAuthority, []byte(textOf(b.keyPath)+textOf(filepath.Join(b.file.Certs, "ca.crt"))), 0o600))
	if out, err := b.extract(withAuthority); err != nil {
		t.Fatalf("the node's own backup was refused: %s", out)
	}
	b.forge()
	if out, err := b.extract(withAuthority); err == nil || !strings.Contains(out, "may be forged") {
		t.Errorf("the forged backup gave %v: %s", err, out)
	}
}

func TestAnyKeyFileRefusesAForgedBackup(t *testing.T) {
	t.Parallel()
	b := backUpOnSchedule(t, false)
	b.forge()
	if out, err := b.extract(b.keyPath); err == nil || !strings.Contains(out, "--unsigned") {
		t.Errorf("the forged backup gave %v: %s", err, out)
	}
	if out, err := b.extract(b.keyPath, "--unsigned"); err != nil || !strings.Contains(out, "nothing checks") {
		t.Errorf("with --unsigned it gave %v: %s", err, out)
	}
}

func TestANewKeyFileHasTheClustersAuthority(t *testing.T) {
	t.Parallel()
	b := backUpOnSchedule(t, true)
	if out, err := b.extract(b.keyPath); err != nil {
		t.Fatalf("the node's own backup was refused: %s", out)
	}
	b.forge()
	if out, err := b.extract(b.keyPath); err == nil || !strings.Contains(out, "may be forged") {
		t.Errorf("the forged backup gave %v: %s", err, out)
	}
}
