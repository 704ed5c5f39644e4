package codec

import "testing"

// Releases up to 4277865 put a number in field 5 of most entries, and their logs must still open.
func TestAnEntryWithARetiredFieldStillParses(t *testing.T) {
	const entry = "\x18\x07" + "\x22\x05\x10\x02\x1a\x01c" + "\x2d\x95\xe9\xd1\x5b" + "\x30\x09"
	entries, err := ParseEntries(append([]byte{0x0a, byte(len(entry))}, entry...))
	if err != nil || len(entries) != 1 {
		t.Fatalf("got %d entries, and the error %v", len(entries), err)
	}
	if e := entries[0]; e.StopTime != 7 || e.Seq != 2 || string(e.Command) != "c" || e.ClockBound != 9 {
		t.Errorf("got %+v", e)
	}
}
