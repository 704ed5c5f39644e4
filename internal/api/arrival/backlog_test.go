package arrival

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/relay"
)

func atSecond(n int) time.Time { return time.Unix(int64(n), 0) }

func TestABusyConnectionsInputIsNoOlderThanTheWaitInWhichItCame(t *testing.T) {
	var b Backlog
	dated := atSecond(0)
	for i := range 200 {
		offset := uint64(100 * i)
		b.Note(offset, 100, dated, atSecond(i+1))
		if dated = b.DateOf(offset, atSecond(i+1)); !dated.Equal(atSecond(i)) {
			t.Fatalf("the input of wait %d is dated %d", i, dated.Unix())
		}
	}
}

func TestWhatAFullSocketHeldBackIsAsOldAsItsContent(t *testing.T) {
	var b Backlog
	b.Note(0, 64<<10, atSecond(0), atSecond(2))
	if got := b.DateOf(500_000, atSecond(3)); !got.Equal(atSecond(0)) {
		t.Errorf("the rest of a short pipeline is dated %d", got.Unix())
	}
	if got := b.DateOf(relay.LongPipelineBytes, atSecond(3)); !got.Equal(atSecond(3)) {
		t.Errorf("the rest of a long pipeline is dated %d", got.Unix())
	}
}

func TestALongPipelineOfWaitsGetsItsTimeAfresh(t *testing.T) {
	var b Backlog
	renewals := 0
	for i := range 10 * relay.LongPipeline {
		b.Note(uint64(i), 1000-i, atSecond(0), atSecond(i))
		if b.NoteAnswer() {
			renewals++
		}
	}
	if renewals != 10 {
		t.Errorf("it got its time afresh %d times", renewals)
	}
}
