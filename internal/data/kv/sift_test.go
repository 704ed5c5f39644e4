package kv

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// sift answers an XREAD of a prefix without an index, and leaves out the reply's framing.
func (n *node) sift(line string) string {
	q, err := n.query(words(line), []byte{formBarrier})
	if err == nil {
		_, err = q.Sift(n.state, 0, slices.Repeat([]func(uint64) uint64{func(from uint64) uint64 { return from }}, maxStreams)...)
	}
	if err != nil {
		return err.Error()
	}
	reply := regexp.MustCompile(`[%*$]\d+\r\n`).ReplaceAll(n.pages(q, nil), nil)
	return strings.Join(strings.Fields(string(reply)), " ")
}

func TestAFollowerSeesOnlyItsOwnKeysExpire(t *testing.T) {
	n := newNode(t)
	n.script("SET a 1 PXAT 5 => +OK")
	n.script("SET b 1 PXAT 5 => +OK")
	n.apply(appendBody([]byte{formReap}, nil, 0, reapCommand.Name, [][]byte{[]byte("a"), indexAt(5), []byte("b"), indexAt(5)}))
	if got := n.sift("XREAD STREAMS perch:log:b 2"); got != "perch:log:b 3-0 keys b command EXPIRED b time 0" {
		t.Errorf("got %s", got)
	}
}

func TestAFollowerLearnsWhatAnSPOPTook(t *testing.T) {
	n, member := newNode(t), strings.Repeat("m", maxResult)
	n.do("SADD s " + member)
	n.do("SPOP s")
	if got := n.sift("XREAD STREAMS perch:log:s 1"); !strings.Contains(got, "effects SREM s "+member) {
		t.Errorf("got %s", got)
	}
}

func TestBookmarksKeepAQuietFollowerAheadOfTrimming(t *testing.T) {
	const kept = 100
	n := newNode(t)
	last, bookmarks := 0, 0
	for position := 1; position <= 10*kept; position++ {
		n.inOneSlot("INCR other")
		if position <= kept {
			last = position
			continue
		}
		n.apply(appendNumber(nil, formTrim, uint64(position-kept)))
		reply := n.sift(fmt.Sprint("XREAD STREAMS perch:log:quiet ", last))
		if reply == "_" {
			continue
		}
		if _, err := fmt.Sscanf(reply, "perch:log:quiet %d-0 keys\n", &last); err != nil {
			t.Fatalf("at position %d: %s", position, reply)
		}
		bookmarks++
	}
	if bookmarks > kept/2 {
		t.Errorf("%d bookmarks", bookmarks)
	}
	if reply := n.sift("XREAD STREAMS perch:log:quiet 1"); !strings.HasPrefix(reply, "ERR position 2 has been trimmed") {
		t.Errorf("a follower that fell behind got %s", reply)
	}
}

func TestAReadOfAPrefixIsBoundedInBytes(t *testing.T) {
	n := newNode(t)
	for range maxSiftedSize/MaxValueSize + 1 {
		n.do("SET other " + strings.Repeat("v", MaxValueSize))
	}
	if got := n.sift("XREAD STREAMS perch:log:quiet 0"); got != "perch:log:quiet 16-0 keys" {
		t.Errorf("got %s", got)
	}
}
