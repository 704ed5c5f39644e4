package notify

import (
	"fmt"
	"maps"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/sys/access"
)

var pubSubHelp = []string{
	"PUBSUB tells of the subscribers of this node alone. Its subcommands are:",
	"CHANNELS [pattern], SHARDCHANNELS [pattern]: the channels that have subscribers.",
	"NUMSUB [channel ...], SHARDNUMSUB [channel ...]: how many subscribers each has.",
	"NUMPAT: how many different patterns have subscribers.",
}

// PubSub appends the reply to PUBSUB, which has a subcommand. As in Redis Cluster, it tells of this node alone.
func (h *Hub) PubSub(dst []byte, user *access.User, args [][]byte) ([]byte, error) {
	switch sub := args[1]; {
	case resp.Is(sub, "CHANNELS"):
		return h.listChannels(dst, &h.topics.channels, user, args)
	case resp.Is(sub, "SHARDCHANNELS"):
		return h.listChannels(dst, &h.topics.shards, user, args)
	case resp.Is(sub, "NUMSUB"):
		return h.countSubscribers(dst, &h.topics.channels, user, args[2:])
	case resp.Is(sub, "SHARDNUMSUB"):
		return h.countSubscribers(dst, &h.topics.shards, user, args[2:])
	case !resp.Is(sub, "NUMPAT") && !resp.Is(sub, "HELP"):
		return dst, fmt.Errorf("ERR unknown subcommand '%.128s'. Try PUBSUB HELP.", sub) //nolint:staticcheck // Valkey's text
	case len(args) > 2:
		return dst, kv.WrongArity("pubsub|" + string(sub))
	case resp.Is(sub, "HELP"):
		return resp.AppendCommand(dst, pubSubHelp...), nil
	}
	h.index.RLock()
	defer h.index.RUnlock()
	return resp.AppendInt(dst, int64(h.topics.patterns.names())), nil
}

func (h *Hub) listChannels(dst []byte, all *audiences, user *access.User, args [][]byte) ([]byte, error) {
	pattern := []byte("*")
	switch {
	case len(args) > 3:
		const text = "ERR unknown subcommand or wrong number of arguments for '%.128s'. Try PUBSUB HELP."
		return dst, fmt.Errorf(text, args[1]) //nolint:staticcheck // Valkey's text
	case len(args) == 3:
		pattern = args[2]
	}
	if _, err := kv.PatternPrefix(pattern); err != nil {
		return dst, err
	}
	h.index.RLock()
	names := slices.Collect(maps.Keys(*all))
	h.index.RUnlock()
	names = slices.DeleteFunc(names, func(name string) bool {
		return !mayName(user, []byte(name)) || !kv.Matches(pattern, []byte(name))
	})
	slices.Sort(names)
	return resp.AppendCommand(dst, names...), nil
}

func (h *Hub) countSubscribers(dst []byte, all *audiences, user *access.User, channels [][]byte) ([]byte, error) {
	for _, channel := range channels {
		if !mayName(user, channel) {
			return dst, forbidden(user, channel)
		}
	}
	h.index.RLock()
	defer h.index.RUnlock()
	dst = resp.AppendArray(dst, 2*len(channels))
	for _, channel := range channels {
		dst = resp.AppendInt(resp.AppendBulk(dst, channel), int64(len((*all)[string(channel)])))
	}
	return dst, nil
}
