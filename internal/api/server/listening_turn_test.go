package server

import "testing"

func TestCommandsBehindASubscriptionThatWaitsSeeIt(t *testing.T) {
	n := startNode(t, Options{})
	n.dial().send("SET a 1; SUBSCRIBE news; SET b 1").expect("+OK", "[subscribe news :1]", "-ERR Can't execute 'set'...")
	c := n.dial()
	c.send("HELLO 3").expect("%[server ...")
	c.send("SET a 1; SUBSCRIBE own; PUBLISH own hello").expect("+OK", ">[subscribe own :1]")
	c.await(":1")
}

func TestAScriptsUndeclaredKeysAreTracked(t *testing.T) {
	n := startGuarded(t)
	c, writer := n.as("game"), n.as("default")
	c.send("HELLO 3; CLIENT TRACKING ON").expect("%[server ...", "+OK")
	n.stopVigil() // It might invalidate all keys too.
	c.send("GET ent:1; EVAL_RO return(redis.call('GET','bull:game:job')) 1 bull:game:meta").expect("_", "_")
	writer.send("SET bull:secret 1; SET ent:1 1; SET bull:game:job 1").expect("+OK", "+OK", "+OK")
	c.expect(">[invalidate [ent:1]]", ">[invalidate _]")
}

// The message may have been acknowledged at another node, although this one has yet to apply it.
func TestUnsubscribingWaitsForEarlierMessages(t *testing.T) {
	for command, confirmation := range map[string]string{"UNSUBSCRIBE": "[unsubscribe news :0]", "RESET": "+RESET"} {
		n := startNode(t, Options{})
		c := n.dial()
		c.send("SUBSCRIBE news").expect("[subscribe news :1]")
		n.stopVigil()
		n.manual.Store(true)
		n.dial().send("PUBLISH news hello")
		publish := n.nextCallWith("hello")
		c.send(command)
		barrier := n.nextCall()
		n.carryOut(publish)
		n.carryOut(barrier)
		c.expect("[message news hello]", confirmation)
	}
}
