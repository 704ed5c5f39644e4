package operate

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/sys/access"
)

func TestAHashOfAnEarlierReleaseWorksUntilItIsRotated(t *testing.T) {
	t.Parallel()
	const (
		password = "a password of the last release"
		hash     = "pbkdf2-sha256$100000$2YAJW7KXD53EBJHT7MVK37ZMLJ$tvtn4knvCrwSBRVsMZVAMeJoqsf-Soi6jOUULB4gGvg" // by a24aee12
		warning  = "could still be sent the password of old"
	)
	c := startCluster(t, 1, access.User{Name: "old", PasswordHash: hash, Admin: []string{""}})
	e, file := c.startEdge(), filepath.Join(c.dir, "password")
	logsIn := func(password string) (status string) {
		c.awaitLogin(c.file.Nodes[0].Client, "old", password, "PONG")
		c.awaitLogin(e.address, "old", password, "PONG")
		check(t, os.WriteFile(file, []byte(password), 0o600))
		return c.must("status", "--user", "old", "--password-file", file)
	}
	mustContain(t, logsIn(password), warning)
	c.awaitLogin(e.address, "old", password+"!", "WRONGPASS")

	c.file.Users[0].SecondPasswordHash = hashOf(t, newPassword)
	c.reload(0)
	logsIn(password)
	logsIn(newPassword)

	c.file.Users[0].PasswordHash, c.file.Users[0].SecondPasswordHash = c.file.Users[0].SecondPasswordHash, ""
	c.reload(0)
	c.awaitLogin(e.address, "old", password, "WRONGPASS")
	if status := logsIn(newPassword); strings.Contains(status, warning) {
		t.Error(status)
	}
}
