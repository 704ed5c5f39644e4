package node_test

import "testing"

func TestThreeVotersRestartThoughOneDiskIsDamaged(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("before", "a", "b", "c")
	c.kill("a", "b", "c")
	c.damage("a")
	c.start("a")
	c.await(running, "a")
	c.kill("a") // Its next process finds only an empty folder, beside the data that is set aside.
	c.start("a", "b", "c")
	c.recall("before", "a", "b", "c")
	c.agree("after", "a", "b", "c")
}
