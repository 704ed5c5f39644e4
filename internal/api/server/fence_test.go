package server

import "testing"

func TestEachUserHasItsOwnFences(t *testing.T) {
	n := startGuarded(t)
	game, root := n.as("game"), n.as("default")
	root.send("FENCE 0 0").expect(":1")
	game.send("FENCE 0; FENCE 0 0; ONCE t FENCE 0 1; MSETFENCED 0 2 ent:1 x").expect(":0", ":1", ":2", "+OK")
	root.send("MSETFENCED 0 1 a x; ONCE t MSETFENCED 0 1 a x").expect("+OK", "+OK")
}
