package server

import "testing"

func TestANewRightEndsOnlyTheFeedsOfEdges(t *testing.T) {
	n := startReloadable(t, Options{})
	feed, subscriber := n.as("game"), n.as("game")
	feed.send("CLIENT STRICT; SUBSCRIBE a").expect("+OK", "[subscribe a :1]")
	subscriber.send("SUBSCRIBE a").expect("[subscribe a :1]")
	n.game.Read = []string{"c"}
	n.reload(n.root, n.game)
	feed.expect("EOF")
	subscriber.send("SUBSCRIBE c").expect("[subscribe c :2]")
}

func TestAUserIsToldWhatItMayRead(t *testing.T) {
	startGuarded(t).as("game").send("CLIENT READABLE").expect("[ban: ent: bull:game:]")
}
