package feed

import (
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestATopicNeverSkipsAnEntryOfItsOwn(t *testing.T) {
	long := strings.Repeat("a", maxIndexedLength)
	names := []string{"", "a", "ab", "b", "c", long + "x", long + "y"}
	random := rand.New(rand.NewPCG(1, 2))
	var x Index
	topics := map[string]*Topic{}
	log := []string{"none"} // the key of each position; "*" is every key
	skipped := 0
	for range 50_000 {
		key := names[random.IntN(len(names))]
		switch position, draw := uint64(len(log)), random.IntN(3000); {
		case len(topics) == 0 || draw < 3:
			topics[key], _ = x.Follow([]byte(key), position-1)
			continue
		case draw == 3: // The index misses this one.
		case draw == 4:
			key = "*"
			x.Note(position, nil, true)
		default:
			x.Note(position, [][]byte{[]byte(key), []byte(key)}, false)
		}
		log = append(log, key)
		for prefix, topic := range topics {
			from := max(len(log)-random.IntN(1<<random.IntN(13)), 1)
			for i, passed := range log[from:topic.Skip(uint64(from))] {
				if passed == "*" || strings.HasPrefix(passed, prefix) {
					t.Fatalf("%q skipped %q at %d", prefix, passed, from+i)
				}
				skipped++
			}
		}
	}
	if skipped < len(log) {
		t.Errorf("only %d entries were skipped", skipped)
	}
}

func TestOnlyItsOwnEntriesWakeATopic(t *testing.T) {
	var x Index
	topic, _ := x.Follow([]byte("ban:"), 7)
	_, changed := NewWatcher(topic).Watch()
	for i, key := range []string{"ban", "coins:1", "ban:1"} {
		x.Note(uint64(8+i), [][]byte{[]byte(key)}, false)
		woke := true
		select {
		case <-changed:
		default:
			woke = false
		}
		if woke != (key == "ban:1") {
			t.Errorf("%s woke it: %v", key, woke)
		}
	}
}

func TestAnIndexEndsSomeTimeAfterItsLastFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var x Index
		topic, _ := x.Follow([]byte("a"), 0)
		time.Sleep(2 * linger)
		followed := x.Prune()
		topic.Leave()
		justLeft := x.Prune()
		time.Sleep(2 * linger)
		if longLeft := x.Prune(); followed || justLeft || !longLeft {
			t.Errorf("it ended: %v, %v, %v", followed, justLeft, longLeft)
		}
		if _, wasEmpty := x.Follow([]byte("a"), 9); !wasEmpty || x.Through() != 9 {
			t.Error("it did not start afresh")
		}
	})
}
