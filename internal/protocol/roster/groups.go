package roster

// A script may touch keys that it has not declared, but only within a group of which it has declared one (R23).
// A group is the keys that begin with a prefix. Job queues need that, since they make keys out of the ids of jobs.
//
// Nobody knows which of a group's keys a script will touch until it runs. So:
//
//   - The whole group is one key for marks and for the order of commands. Any write to it holds all its reads.
//   - Such a script names one more key, which is the prefix itself. That key stands for all of the group. A write
//     to it waits for every responder of any part of the group, and only a responder of all parts may read it.
//
// The prefixes are part of the log's format. To change them, the whole cluster must stop.
const (
	bullGroup  = "bull:"
	asynqGroup = "asynq:"
)

// Groups lists the prefixes.
var Groups = []string{bullGroup, asynqGroup}

// GroupOf returns the prefix of a key's group, or nil. It is on the read path.
func GroupOf(key []byte) []byte {
	switch {
	case len(key) >= len(bullGroup) && string(key[:len(bullGroup)]) == bullGroup:
		return key[:len(bullGroup)]
	case len(key) >= len(asynqGroup) && string(key[:len(asynqGroup)]) == asynqGroup:
		return key[:len(asynqGroup)]
	}
	return nil
}

// Unit returns what a key counts as in marks and in the order of commands: its group, or else itself.
func Unit(key []byte) []byte {
	if group := GroupOf(key); group != nil {
		return group
	}
	return key
}

// IsWholeGroup reports whether a key stands for all of a group.
func IsWholeGroup(key []byte) bool { return string(key) == bullGroup || string(key) == asynqGroup }

func groupSpan(prefix string) Span {
	start, end := Interval(prefix)
	return Span{start, end}
}

// groupAudiences returns, for each group, an audience with the responders of all its parts.
func (v *View) groupAudiences() map[string]*Audience {
	audiences := map[string]*Audience{}
	for _, prefix := range Groups {
		var parts []*Audience
		var responders []string
		for i, r := range v.Ranges {
			if v.Span(i).Overlaps(groupSpan(prefix)) {
				parts = append(parts, v.audiences[i])
				responders = append(responders, r.Responders...)
			}
		}
		if len(parts) == 1 {
			audiences[prefix] = parts[0]
		} else {
			audiences[prefix] = v.audience(responders)
		}
	}
	return audiences
}
