package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestExportsUndoABadDeploy(t *testing.T) {
	c, to := newCluster(t, "a"), t.TempDir()
	key := c.formWithBackups(to)
	app, name := c.redis(c.names()[0]), c.names()[0]
	do := func(args ...any) { c.check(app.Do(t.Context(), args...).Err()) }
	read := func(file string) string {
		text, err := os.ReadFile(c.path(file))
		c.check(err)
		return string(text)
	}
	keysOf := func(file string) string { return strings.SplitN(read(file), "\n", 2)[1] }
	do("HSET", "ent:1", "sword", "é", "shield", "1")
	do("SET", "other", "1")
	c.contains(c.must("export", "--prefix", "ent:", c.path("live.jsonl")), "exported 1 keys as of position 2")
	c.must("backup", c.path("file.perch"))
	do("HDEL", "ent:1", "sword")
	do("SET", "ent:junk", "1")
	do("HSET", "ent:1", "bought", "1")

	c.mustOffline("export", "--from", c.path("file.perch"), "--prefix", "ent:", c.path("file.jsonl"))
	c.awaitBackups()
	c.mustOffline("export", "--from", to, "--key", key, "--unsigned", "--position", "2", "--prefix", "ent:", c.path("before.jsonl"))
	c.mustOffline("export", "--from", to, "--key", key, "--unsigned", "--position", "4", "--prefix", "ent:", c.path("after.jsonl"))
	if keysOf("file.jsonl") != keysOf("live.jsonl") || keysOf("before.jsonl") != keysOf("live.jsonl") {
		t.Errorf("these differ:\n%s%s%s", read("live.jsonl"), read("file.jsonl"), read("before.jsonl"))
	}

	c.refuses("swap them", "import", c.path("after.jsonl"), "--undo", c.path("before.jsonl"))
	c.must("import", c.path("before.jsonl"), "--undo", c.path("after.jsonl"))
	c.expect(name, "3", "HLEN", "ent:1")
	c.expect(name, "0", "EXISTS", "ent:junk")

	do("SET", "ent:2", "1")
	whole := read("live.jsonl")
	for text, cause := range map[string]string{whole[:strings.Index(whole, `{"end"`)]: "cut short", "": "empty", strings.Replace(whole, "é", "e", 1): "--literal"} {
		c.check(os.WriteFile(c.path("bad.jsonl"), []byte(text), 0o600))
		c.refuses(cause, "import", c.path("bad.jsonl"))
	}
	c.refuses("has been edited, so --mirror", "import", "--literal", "--mirror", c.edited(whole))
	c.expect(name, "3", "HLEN", "ent:1")

	saved, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(whole, "\n", "\r\n"))
	c.check(err)
	c.check(os.WriteFile(c.path("saved.txt"), []byte(saved), 0o600))
	c.contains(c.must("import", c.path("saved.txt")), `kept 1 that the export lacks, such as "ent:2"`)
	c.expect(name, "é", "HGET", "ent:1", "sword")
	c.contains(c.must("import", "--mirror", c.path("saved.txt")), "deleted 1 ")
	c.expect(name, "2", "EXISTS", "ent:1", "ent:2", "other")

	c.refuses("exists", "export", c.path("live.jsonl"))
	backup := read("file.perch")
	c.check(os.WriteFile(c.path("cut.perch"), []byte(backup[:len(backup)-1]), 0o600))
	dir := t.TempDir()
	_, err = c.offline("export", "--from", c.path("cut.perch"), filepath.Join(dir, "none.jsonl"))
	if left, _ := os.ReadDir(dir); err == nil || len(left) > 0 {
		t.Errorf("an export from a damaged backup gave %v, and left %v", err, left)
	}
}

func (c *cluster) edited(export string) (path string) {
	c.check(os.WriteFile(c.path("edited.jsonl"), []byte(strings.Replace(export, "shield", "cape", 1)), 0o600))
	return c.path("edited.jsonl")
}
