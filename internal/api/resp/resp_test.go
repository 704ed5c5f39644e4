package resp

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// transcript feeds input to a parser in pieces, and describes what comes out.
func transcript(t *testing.T, input string, piece, limit int) (lines []string) {
	var p Parser
	var buffer []byte
	for chunk := range slices.Chunk([]byte(input), piece) {
		buffer = append(buffer, chunk...)
		for {
			args, used, err := p.Parse(buffer, nil, limit)
			buffer = buffer[used:]
			if errors.Is(err, ErrIncomplete) {
				if len(buffer) >= limit {
					t.Fatalf("the parser wants more than %d bytes", len(buffer))
				}
				break
			}
			switch {
			case errors.Is(err, ErrTooLarge):
				lines = append(lines, fmt.Sprintf("%q too large", args))
			case err != nil:
				return append(lines, string(err.(ProtocolError)))
			case len(args) > 0:
				lines = append(lines, fmt.Sprintf("%q", args))
			case used == 0:
				t.Fatal("the parser made no progress")
			}
		}
	}
	return lines
}

var parserCases = []struct{ input, want string }{
	{"*2\r\n$3\r\nGET\r\n$0\r\n\r\n*0\r\n*1\r\n$4\r\n\r\n\r\n\r\n", `["GET" ""]; ["\r\n\r\n"]`},
	{"PING\r\n\r\n  set  a\tb\n", `["PING"]; ["set" "a" "b"]`},
	{`x "a b\x41\n\"\xZ" 'it\'s\n' k"v" ""` + "\n", `["x" "a bA\n\"xZ" "it's\\n" "kv" ""]`},
	{"x \"a\n", string(errQuotes)},
	{"x \"a\"b\n", string(errQuotes)},
	{"GET / HTTP/1.1\r\nHost: x\r\n\r\nDEL k\r\n", `["GET" "/" "HTTP/1.1"]; ` + string(errHTTP)},
	{strings.Repeat("x", 64), string(errInlineSize)},
	{"*x\r\n", string(errArrayLength)},
	{"*\r\n", string(errArrayLength)},
	{"*99999999999\r\n", string(errArrayLength)},
	{"*1\r\n:1\r\n", string(errNotBulk)},
	{"*1\r\n$-1\r\n", string(errBulkLength)},
	{"*1\r\n$99999999999999999999999\r\n", string(errBulkLength)},
	{"*1\r\n$1\r\nab\r\n", string(errBulkEnd)},
	{"*3\r\n$1\r\na\r\n$100\r\n" + strings.Repeat("*", 100) + "\r\n$1\r\nb\r\nPING\n", `["a"] too large; ["PING"]`},
	{"*20\r\n" + strings.Repeat("$4\r\nabcd\r\n", 20) + "PING\n", `["abcd" "abcd" "abcd" "abcd" "abcd"] too large; ["PING"]`},
}

func TestParserInPiecesOfEverySize(t *testing.T) {
	for _, c := range parserCases {
		for piece := 1; piece <= len(c.input); piece++ {
			if got := strings.Join(transcript(t, c.input, piece, 64), "; "); got != c.want {
				t.Fatalf("%q in pieces of %d: got %s, want %s", c.input, piece, got, c.want)
			}
		}
	}
}

// How the input is cut must not change which commands run.
func FuzzParser(f *testing.F) {
	for _, c := range parserCases {
		f.Add(c.input, uint8(3))
	}
	f.Fuzz(func(t *testing.T, input string, piece uint8) {
		refused := func(line string) bool { return !strings.HasSuffix(line, "]") }
		whole := slices.DeleteFunc(transcript(t, input, len(input)+1, 64), refused)
		cut := slices.DeleteFunc(transcript(t, input, int(piece)+1, 64), refused)
		if !slices.Equal(whole, cut) {
			t.Fatalf("whole: %q\ncut: %q", whole, cut)
		}
	})
}

func FuzzParseInt(f *testing.F) {
	for _, text := range []string{"", "-", "0", "-0", "01", "+1", " 1", "-12", "9223372036854775807", "9223372036854775808", "-9223372036854775808", "-9223372036854775809", "18446744073709551617"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		want, err := strconv.ParseInt(text, 10, 64)
		canonical := err == nil && strconv.FormatInt(want, 10) == text
		if got, ok := ParseInt([]byte(text)); ok != canonical || ok && got != want {
			t.Fatalf("ParseInt(%q) = %d, %t", text, got, ok)
		}
	})
}

func TestRepliesInBothVersions(t *testing.T) {
	write := func(v Version) []byte {
		out := AppendBulk(v.AppendMap(nil, 1), "_\r\n%1\r\n")
		out = AppendInt(AppendInt(v.AppendNull(AppendArray(out, 5)), -7), 42)
		return AppendError(AppendBulk(out, ""), "ERR a\r\nb")
	}
	const want = "*2\r\n$7\r\n_\r\n%1\r\n\r\n*5\r\n$-1\r\n:-7\r\n:42\r\n$0\r\n\r\n-ERR a  b\r\n"
	if got := string(write(V2)); got != want {
		t.Errorf("written as %q", got)
	}
	if got := string(V2.AppendReply(nil, write(V3))); got != want {
		t.Errorf("rewritten as %q", got)
	}
	if got := V3.AppendReply(nil, write(V3)); !bytes.Equal(got, write(V3)) {
		t.Errorf("passed on as %q", got)
	}
}

func TestAStringOfAnyLengthIsPassedOnWhateverItHolds(t *testing.T) {
	for size := range 120 {
		write := func(v Version) []byte {
			text := bytes.Repeat([]byte("_\r\n$1\r\n"), size)[:size]
			return AppendBulk(v.AppendNull(AppendBulk(AppendBulk(AppendArray(nil, 4), text), text)), text)
		}
		if got := V2.AppendReply(nil, write(V3)); !bytes.Equal(got, write(V2)) {
			t.Errorf("with %d bytes it wrote %q", size, got)
		}
	}
}

func BenchmarkParse(b *testing.B) {
	input := AppendCommand(nil, "GET", "entitlement:12345678")
	var p Parser
	args := make([][]byte, 0, 2)
	b.ReportAllocs()
	for b.Loop() {
		if _, _, err := p.Parse(input, args, 1<<20); err != nil {
			b.Fatal(err)
		}
	}
}
