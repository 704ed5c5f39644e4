package notify

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/sys/access"
)

// maxTallyBytes bounds the names in a question or in one node's answer, which go through the log.
const maxTallyBytes = 256 << 10

var errTooManyNames = errors.New("ERR there are too many channels or patterns to list or count at once: ask for fewer")

var pubSubHelp = []string{
	"PUBSUB tells of the subscribers of all nodes. Its subcommands are:",
	"CHANNELS [pattern], SHARDCHANNELS [pattern]: the channels that have subscribers.",
	"NUMSUB [channel ...], SHARDNUMSUB [channel ...]: how many subscribers each has.",
	"NUMPAT: how many different patterns have subscribers.",
}

// A Question is a PUBSUB. It asks for the subscribers of some names, or else of all that match a pattern.
type Question struct {
	Kind    Kind     `json:"kind"`
	Names   [][]byte `json:"names"`
	Pattern []byte   `json:"pattern"`
	Matches bool     `json:"matches"`

	Asker *access.User `json:"asker,omitempty"` // only its prefixes
}

// AskAs has each node leave out the channels that a user may not name. If they counted toward the bound on
// an answer, the error would tell of them, and one user's channels would keep the others from listing theirs.
func (q *Question) AskAs(user *access.User) {
	if user != nil {
		q.Asker = &access.User{Read: user.Read, Write: user.Write, Admin: user.Admin}
	}
}

// A Tally is one node's answer.
type Tally struct {
	Names    [][]byte `json:"names"`
	Counts   []int    `json:"counts"`
	TooLarge bool     `json:"too_large"`
}

// ParsePubSub reads a PUBSUB, and keeps its words. It returns a reply instead if no node needs to be asked.
func ParsePubSub(args [][]byte) (_ *Question, reply []byte, _ error) {
	q := &Question{Pattern: []byte("*"), Matches: true}
	is := func(name string) bool { return resp.Is(args[1], name) }
	if is("SHARDCHANNELS") || is("SHARDNUMSUB") {
		q.Kind = Shard
	}
	switch lists := is("CHANNELS") || is("SHARDCHANNELS"); {
	case is("NUMSUB"), is("SHARDNUMSUB"):
		if isTooLarge(args[2:]) {
			return nil, nil, errTooManyNames
		}
		return &Question{Kind: q.Kind, Names: args[2:]}, nil, nil
	case lists && len(args) == 2:
		return q, nil, nil
	case lists && len(args) == 3:
		q.Pattern = args[2]
		_, err := kv.PatternPrefix(q.Pattern)
		return q, nil, err
	case lists:
		const text = "ERR unknown subcommand or wrong number of arguments for '%.128s'. Try PUBSUB HELP."
		return nil, nil, fmt.Errorf(text, args[1]) //nolint:staticcheck // Valkey's text
	case !is("NUMPAT") && !is("HELP"):
		return nil, nil, fmt.Errorf("ERR unknown subcommand '%.128s'. Try PUBSUB HELP.", args[1]) //nolint:staticcheck // Valkey's text
	case len(args) > 2:
		return nil, nil, kv.WrongArity("pubsub|" + string(args[1]))
	case is("HELP"):
		return nil, resp.AppendCommand(nil, pubSubHelp...), nil
	}
	q.Kind = Pattern
	return q, nil, nil
}

func isTooLarge(names [][]byte) bool {
	const perName = 8
	bytes := 0
	for _, name := range names {
		bytes += perName + len(name)
	}
	return bytes > maxTallyBytes
}

// CheckPubSub returns the reply for a PUBSUB that names a channel which its user may not.
func CheckPubSub(user *access.User, args [][]byte) error {
	if q, _, _ := ParsePubSub(args); q != nil {
		for _, name := range q.Names {
			if !mayName(user, name) {
				return forbidden(user, name)
			}
		}
	}
	return nil
}

// Answer counts this node's subscribers.
func (h *Hub) Answer(q *Question) (tally Tally) {
	for name, count := range h.counts(q) {
		if !q.mayShow([]byte(name)) {
			continue
		}
		if !q.Matches || kv.Matches(q.Pattern, []byte(name)) {
			tally.Names = append(tally.Names, []byte(name))
			tally.Counts = append(tally.Counts, count)
		}
	}
	if isTooLarge(tally.Names) {
		return Tally{TooLarge: true}
	}
	return tally
}

// mayShow reports whether the asker may learn of a name. A pattern over the events of all keys tells of nobody's.
func (q *Question) mayShow(name []byte) bool {
	if q.Kind != Pattern {
		return mayName(q.Asker, name)
	}
	start := literalStart(string(name))
	key, isKeyspace := strings.CutPrefix(start, notice.KeyspacePrefix)
	namesKeys := isKeyspace && key != ""
	return mayName(q.Asker, []byte(start)) || strings.HasPrefix(start, eventStart) && !namesKeys
}

// counts leaves the pattern to its caller, since matching may take long.
func (h *Hub) counts(q *Question) map[string]int {
	h.index.RLock()
	defer h.index.RUnlock()
	groups := []audiences{h.topics.channels}
	if q.Kind == Shard {
		groups = []audiences{h.topics.shards}
	}
	if q.Kind == Pattern {
		groups = nil
		for _, patterns := range h.topics.patterns {
			groups = slices.AppendSeq(groups, maps.Values(patterns.byPrefix))
		}
	}
	counts := map[string]int{}
	for _, group := range groups {
		for _, name := range q.Names {
			counts[string(name)] = len(group[string(name)])
		}
		if !q.Matches {
			continue
		}
		for name, listeners := range group {
			counts[name] = len(listeners)
		}
	}
	return counts
}

// Reply adds up the nodes' answers.
func (q *Question) Reply(tallies []Tally) []byte {
	sums := map[string]int64{}
	for _, tally := range tallies {
		if tally.TooLarge {
			return resp.AppendError(nil, errTooManyNames.Error())
		}
		for i, name := range tally.Names {
			sums[string(name)] += int64(tally.Counts[i])
		}
	}
	switch {
	case q.Kind == Pattern:
		return resp.AppendInt(nil, int64(len(sums)))
	case q.Matches:
		return resp.AppendCommand(nil, slices.Sorted(maps.Keys(sums))...)
	}
	reply := resp.AppendArray(nil, 2*len(q.Names))
	for _, name := range q.Names {
		reply = resp.AppendInt(resp.AppendBulk(reply, name), sums[string(name)])
	}
	return reply
}
