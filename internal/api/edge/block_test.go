package edge

import (
	"strconv"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
)

// A client that waits for much longer than it asked for times out, and may send the writes of its pipeline again.
func TestABlockingReadThatMovesWaitsOnlyForTheRestOfItsTime(t *testing.T) {
	h := start(t, Options{})
	const waited = 200 * time.Millisecond
	h.hook(func(args []string, run func() string) string {
		if args[0] != "XREAD" {
			return run()
		}
		if block, _ := strconv.Atoi(args[4]); block > 1 && block <= 600_000-int(waited.Milliseconds()) {
			return "+shortened\r\n"
		}
		time.Sleep(waited)
		return "-NOLEASE\r\n"
	})
	h.dial().say("XREAD COUNT 5 BLOCK 600000 STREAMS perch:log 7-0").expect("+shortened")
}

func TestOnlyALimitedWaitIsShortened(t *testing.T) {
	for _, test := range []struct{ args, want []string }{
		{[]string{"xread", "block", "5000", "streams", "s", "0"}, []string{"xread", "block", "1000", "streams", "s", "0"}},
		{[]string{"XREAD", "BLOCK", "4000", "STREAMS", "s", "0"}, []string{"XREAD", "BLOCK", "1", "STREAMS", "s", "0"}},
		{args: []string{"XREAD", "BLOCK", "0", "STREAMS", "s", "0"}},
		{args: []string{"XREAD", "BLOCK", "5", "BLOCK", "0", "STREAMS", "s", "0"}},
		{args: []string{"XREAD", "BLOCK", "soon", "STREAMS", "s", "0"}},
		{args: []string{"XREAD", "STREAMS", "s", "BLOCK", "5000"}},
		{args: []string{"XREAD", "BLOCK"}},
	} {
		var args [][]byte
		for _, word := range test.args {
			args = append(args, []byte(word))
		}
		shorten := shortener(new(split(args, nil)))
		if (shorten == nil) != (test.want == nil) {
			t.Fatalf("%q is shortened: %t", test.args, shorten != nil)
		}
		if shorten == nil {
			continue
		}
		shorten(time.Second)
		if got := shorten(3 * time.Second); string(got) != string(resp.AppendCommand(nil, test.want...)) {
			t.Errorf("%q became %q", test.args, got)
		}
	}
}
