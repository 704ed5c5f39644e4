package server

import (
	"testing"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/version"
)

func TestAnImportMayUseOnlyItsOwnSpareKeys(t *testing.T) {
	n := startGuarded(t).withEveryCommand()
	game, auditor := n.as("game"), n.as("auditor")
	spare := func(user string) string { return kv.SpareKeys(user, 0)[0] }
	game.send("FENCE 0 0; EXECFENCED 0 1 3 SADD "+spare("game")+" a").expect(":1", "[:1]")
	game.send("EXECFENCED 0 1 3 RENAME " + spare("game") + " secret").expect("-NOPERM ...")
	game.send("EXECFENCED 0 1 3 RENAME secret " + spare("game")).expect("-NOPERM ...")
	game.send("EXECFENCED 0 1 3 RENAME " + spare("default") + " ent:1").expect("-NOPERM ...")
	game.send("EXECFENCED 0 1 3 RENAME " + spare("game") + " ent:1").expect("[+OK]")
	auditor.send("EXECFENCED 0 0 3 SADD " + spare("auditor") + " a").expect("-NOPERM ...")
}

// withEveryCommand raises the node to the newest feature level.
func (n *node) withEveryCommand() *node {
	n.Submit(n.machine.LevelCommand(version.Build.Newest), nil, func([]byte, error) {})
	return n
}
