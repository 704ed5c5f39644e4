package kv

import "testing"

func TestALocalScriptShowsNoKeyPastItsOwnTime(t *testing.T) {
	const tell, get = "redis.call('TIME')", "redis.call('GET',KEYS[1])"
	for _, source := range []string{"return{" + tell + "," + get + "}", "return{" + get + "," + tell + "}"} {
		n := newMendedNode(t)
		n.send("SCRIPT LOAD " + source)
		n.expectAt(1000, "SET k 5 PX 100", "+OK")
		for _, told := range []int64{1100, 1099} {
			if isLocal := n.answersLocally(told, "EVAL_RO "+source+" 1 k"); isLocal != (told < 1100) {
				t.Errorf("%s, told %d: answered locally: %v", source, told, isLocal)
			}
		}
	}
}

func TestRandomNumbersTakeWideBoundsFromLevelTwo(t *testing.T) {
	const draw = "EVAL return(math.random(1e12,1e12)) 0"
	newMendedNode(t).expectAt(1000, draw, ":2147483648")
	newRevisedNode(t).expectAt(1000, draw, ":1000000000000")
}
