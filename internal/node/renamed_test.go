package node_test

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
)

// renamed returns a cluster of one empty node, z, at the addresses of the old cluster's c. It has been dialled.
func renamed(old *cluster, users []access.User) *cluster {
	c := emptyCluster(old.T)
	c.file.Name, c.file.Users, c.env = old.file.Name, users, old.env
	c.file.Nodes = []config.Node{old.node("c")}
	c.file.Nodes[0].Name = "z"
	if old.file.Certs != "" {
		c.file.Certs = old.path(old.file.Certs)
	}
	c.writeFile()
	if old.file.Certs != "" {
		c.must("certs")
	}
	c.start("z")
	c.eventually("z is dialled", func() bool { return strings.Contains(c.log("z"), "ended a connection to the peer port") })
	return c
}

func TestRestoreDoesNotTakeARenamedMachine(t *testing.T) {
	t.Parallel()
	for name, form := range map[string]func(*testing.T) *cluster{
		"plain": func(t *testing.T) *cluster { return formed(t, "a", "b", "c") },
		"TLS":   func(t *testing.T) *cluster { return newSecured(t).cluster },
	} {
		t.Run(name, func(t *testing.T) {
			old := form(t)
			old.must("backup", old.path("monday"))
			old.kill("c")
			file, err := config.Load(old.path("cluster.toml"))
			old.check(err)
			c := renamed(old, file.Users)
			c.refuses("this node is called by", "restore", old.path("monday"))
			c.refuses("this node is called by", "init")

			old.kill("a", "b")
			c.eventually("the restore is accepted", func() bool {
				_, err := c.run("restore", old.path("monday"))
				return err == nil
			})
		})
	}
}

func TestAnEmptyNodeWithAnOldFileDoesNotHoldUpAnInit(t *testing.T) {
	old := newCluster(t, "a", "b", "c")
	old.start("a")
	renamed(old, nil).must("init")
}
