package bulk

import (
	"encoding/binary"
	"strings"
	"testing"
	"unicode/utf16"
)

// inUTF16 writes < and > as the two halves of a surrogate pair.
func inUTF16(order binary.AppendByteOrder, text string) string {
	var encoded []byte
	for _, unit := range utf16.Encode([]rune("\uFEFF" + text)) {
		if half, ok := map[uint16]uint16{'<': 0xd83d, '>': 0xde00}[unit]; ok {
			unit = half
		}
		encoded = order.AppendUint16(encoded, unit)
	}
	return string(encoded)
}

func TestBrokenUTF16IsRefusedWithItsLine(t *testing.T) {
	for _, order := range []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian} {
		for _, check := range []Check{{}, {Literal: true}} {
			const whole = "k<>\t\uFFFD\n"
			if got := read(check, inUTF16(order, whole)); got != "[k😀=\uFFFD]" {
				t.Errorf("whole characters: got %q", got)
			}
			broken := []string{inUTF16(order, whole+"j\tv") + "w"}
			for _, rest := range []string{"j<\tv\ni\tv\n", "j>\tv\n", "j\t><\n", "j\t<<>\n", "j\tv<\ni\tv\n", "j\tv<"} {
				broken = append(broken, inUTF16(order, whole+rest))
			}
			for _, text := range broken {
				if got := read(check, text); !strings.HasPrefix(got, "line 2: it has a broken character") {
					t.Errorf("%q: got %q", text, got)
				}
			}
		}
	}
}

func TestHalfAPairInJSONIsRefusedEvenIfLiteral(t *testing.T) {
	check := Check{Layout: Layout{Format: JSONLines}, Literal: true}
	for value, want := range map[string]string{
		`\ud83d`: "broken character", `\ude00\ud83d`: "broken character", `\ufffd\ud83d\u0041`: "broken character",
		`\uD83D\ude00\uFFFD`: "[k=😀\uFFFD]", `\\ud83d\ufffd`: "[k=\\ud83d\uFFFD]",
	} {
		if got := read(check, `{"key":"k","value":"`+value+`"}`); !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", value, got, want)
		}
	}
}

func TestAReplacementCharacterInTabSeparatedTextIsData(t *testing.T) {
	if got := read(Check{}, "k\t\uFFFD\n"); got != "[k=\uFFFD]" {
		t.Errorf("got %q", got)
	}
}

func TestAnEmptyPipeIsRefusedUnlessItIsMeant(t *testing.T) {
	for _, check := range []Check{{Piped: true}, {Piped: true, Literal: true}, {}} {
		if got := read(check, ""); strings.Contains(got, "is empty") != (check.Piped && !check.Literal) {
			t.Errorf("%+v: got %q", check, got)
		}
	}
}
