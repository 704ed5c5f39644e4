package edge

import (
	"strconv"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
)

// shortener returns a relay.Command's Shorten, or nil unless the command is an XREAD that blocks for a limited time.
func shortener(w *words) func(waited time.Duration) []byte {
	at := blockIndex(w)
	if at == 0 {
		return nil
	}
	millis, ok := resp.ParseInt(w.args[at])
	if !ok || millis <= 0 {
		return nil
	}
	args := cloneWords(w.args)
	return func(waited time.Duration) []byte {
		millis = max(millis-waited.Milliseconds(), 1) // Zero would wait for ever.
		args[at] = strconv.AppendInt(nil, millis, 10)
		return resp.AppendCommand(nil, args...)
	}
}

// blockIndex returns which word is the time of an XREAD's last BLOCK, or zero.
func blockIndex(w *words) (index int) {
	if !w.is("XREAD") || len(w.once) > 0 {
		return 0
	}
	for i := 1; i+1 < len(w.args) && !resp.Is(w.args[i], "STREAMS"); i += 2 {
		if resp.Is(w.args[i], "BLOCK") {
			index = i + 1
		}
	}
	return index
}
