package compat

import (
	"path/filepath"
	"regexp"
	"testing"
)

func TestMasterHomeHandsBackARegionThatAPlainClientKeeps(t *testing.T) {
	skipIfShort(t)
	cluster, addresses := startCluster(t, 0, "use", "usw", "euw")
	expect := func(verb, pattern string) bool {
		said := run(t, filepath.Join(programs, "perch"), "master", verb, "--config", cluster.ConfigPath())
		return regexp.MustCompile(pattern).MatchString(said)
	}
	if !expect("home", "No client has asked") {
		t.Error("there are masters before any client has asked")
	}
	s := newStage(t, cluster, cluster.Config(), job{Region: "use"})
	check(t, cluster.Terminate("use-1"))
	s.awaitStandIn()
	plain := []session{connect(t, "tcp", addresses[1]), connect(t, "tcp", addresses[2])}
	for _, c := range plain {
		await(t, "a plain client has written", func() bool { return !c.do("SET", "k", "v").failed() })
	}
	check(t, cluster.Restart("use-1"))
	await(t, "the stand-in asks for the command", func() bool { return expect("show", "run `perch master home`") })
	if !expect("home", `(?m)^use +use-1 .* seated$`) || s.master() != "use-1" {
		t.Errorf("the master is %s", s.master())
	}
	for _, c := range plain {
		c.expect("PING", "+PONG")
	}
}
