package resp

import (
	"slices"
	"strings"
	"testing"
)

func TestScannerFindsRepliesInPiecesOfAnySize(t *testing.T) {
	replies := []string{
		"+OK\r\n", "-ERR 5\r\n", ":-3\r\n", ":12\r\n", "_\r\n", "$-1\r\n", "*-1\r\n", "*0\r\n", "$0\r\n\r\n", "$4\r\n\r\n*1\r\n",
		"=6\r\ntxt:\r\n\r\n", "*3\r\n*1\r\n:1\r\n*0\r\n$-1\r\n", "%2\r\n+a\r\n~1\r\n_\r\n+b\r\n%0\r\n",
	}
	all := strings.Join(replies, "")
	for size := 1; size <= len(all); size++ {
		var scanner Scanner
		var input []byte
		var found []string
		for piece := range slices.Chunk([]byte(all), size) {
			input = append(input, piece...)
			for length, err := scanner.Scan(input); err != ErrIncomplete; length, err = scanner.Scan(input) {
				if err != nil {
					t.Fatal(err)
				}
				found = append(found, string(input[:length]))
				input = input[length:]
			}
		}
		if !slices.Equal(found, replies) {
			t.Fatalf("in pieces of %d: %q", size, found)
		}
	}
	if _, err := new(Scanner).Scan([]byte("HTTP/1.1 400\r\n")); err != ErrNotAReply {
		t.Errorf("another protocol gave %v", err)
	}
}
