package server

import "testing"

func TestAUserMayForfeitOnlyItsOwnTokens(t *testing.T) {
	n := startGuarded(t).withEveryCommand()
	game, root := n.as("game"), n.as("default")
	game.send("ONCE t SET a 1; ONCE t FORFEIT; ONCE t SET ent:1 1; FORFEIT").expect("-NOPERM...", "-ERR forfeited...", "-ERR forfeited...", "-ERR unknown command...")
	root.send("ONCE t SET a 1").expect("+OK")
}
