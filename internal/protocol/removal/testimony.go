package removal

import (
	"maps"
	"slices"
)

// Testimony is how a client learns whom not to give its password. A removed node's certificate
// stays valid, so only the other nodes can tell. It has the names that each of them says were removed.
type Testimony map[string][]string

// Accuser returns a node on whose word a name counts as removed, or "". The client knows of so many nodes in all.
//
// One node's word is enough, since the others may be down or behind. But whoever has a removed node's key
// can say anything. So a node that most of the others call removed is heard only against its like.
func (t Testimony) Accuser(name string, nodes int) string {
	isOutvoted := func(name string) bool { return 2*len(t.accusers(name)) > nodes-1 }
	for _, accuser := range t.accusers(name) {
		if isOutvoted(name) || !isOutvoted(accuser) {
			return accuser
		}
	}
	return ""
}

func (t Testimony) accusers(name string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t)), func(node string) bool { return node == name || !slices.Contains(t[node], name) })
}
