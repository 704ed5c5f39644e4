// Package contacts says which of a cluster's members an edge or a Go client connects to.
//
// A client is given a few addresses, its seeds. Each node tells it the members, so it outlasts the seeds.
// No answer rests on this: package logid judges a node that was found here just as it judges a seed.
//
// It has no goroutines, sockets or clock.
package contacts

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// A Member is a node of the cluster.
type Member struct {
	Name, Region string
	Address      string // of its client port; empty if that is not known
}

// A List has the members as of one version of the membership.
type List struct {
	Version uint64
	Members []Member
}

// String is the value of perch_members in INFO, such as "7,use-1/use/10.0.0.1:6401,euw-1/euw/".
func (l List) String() string {
	parts := []string{strconv.FormatUint(l.Version, 10)}
	for _, m := range l.Members {
		parts = append(parts, m.Name+"/"+m.Region+"/"+m.Address)
	}
	return strings.Join(parts, ",")
}

// Parse undoes String. It leaves out what it cannot read.
func Parse(text string) (l List) {
	parts := strings.Split(text, ",")
	l.Version, _ = strconv.ParseUint(parts[0], 10, 64)
	for _, part := range parts[1:] {
		if fields := strings.Split(part, "/"); len(fields) >= 3 {
			l.Members = append(l.Members, Member{Name: fields[0], Region: fields[1], Address: fields[2]})
		}
	}
	return l
}

// Update returns what is known once a node has told its list. A node that has just started lacks some addresses.
func (l List) Update(told List) List {
	if told.Version < l.Version || len(told.Members) == 0 {
		return l
	}
	told.Members = slices.Clone(told.Members)
	for i, m := range told.Members {
		known, _ := l.named(m.Name)
		told.Members[i].Address = cmp.Or(m.Address, known.Address)
	}
	return told
}

// AsSeenFrom leaves out the addresses that are on loopback if the teller's is not, and the other way round.
// A tunnel is in between, so they would lead to some other process, or send a password where the user has not.
func (l List) AsSeenFrom(teller string) List {
	l.Members = slices.Clone(l.Members)
	for i, m := range l.Members {
		if isLoopback(m.Address) != isLoopback(teller) {
			l.Members[i].Address = ""
		}
	}
	return l
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address) // A malformed address has no host.
	ip, _ := netip.ParseAddr(host)
	return ip.IsLoopback() || strings.EqualFold(host, "localhost")
}

func (l List) named(name string) (Member, bool) {
	if i := slices.IndexFunc(l.Members, func(m Member) bool { return m.Name == name }); i >= 0 {
		return l.Members[i], true
	}
	return Member{}, false
}

// Addresses returns those that are known.
func (l List) Addresses() (addresses []string) {
	for _, m := range l.Members {
		if m.Address != "" {
			addresses = append(addresses, m.Address)
		}
	}
	return addresses
}

// State is what has come of dialling an address.
type State uint8

// The states of a Contact.
const (
	Untried State = iota
	Well
	Ailing // it is connected, but silent or without a lease
	Down
)

// A Contact is an address that a client dials.
type Contact struct {
	Address string
	IsSeed  bool
	Name    string // of the last node that answered there; may be empty
	State   State
}

// Has reports whether a contact leads to a member. A seed may be spelled in another way than its node's address.
func (l List) Has(c Contact) bool {
	_, isNamed := l.named(c.Name)
	return c.IsSeed && isNamed || slices.Contains(l.Addresses(), c.Address)
}

// A Client is where one client stands.
type Client struct {
	Region      string
	StaysInside bool   // it uses no other region
	Salt        uint64 // so that clients spread over another region's nodes
	Contacts    []Contact
}

// Wanted returns the addresses that a client needs beside its seeds.
//
// Those are all members of its own region, since each has its own keys in memory or in its share. Of any other region
// it needs one that serves, as thousands of edges should not each connect to every node. It keeps trying the ones
// before that, so it has some node for as long as any is well.
func (l List) Wanted(c Client) (addresses []string) {
	seeds, states := map[string]Contact{}, map[string]State{}
	for _, contact := range c.Contacts {
		states[contact.Address] = contact.State
		if contact.IsSeed && (contact.State == Well || contact.State == Ailing) {
			seeds[contact.Name] = contact
		}
	}
	isCovered := map[string]bool{}
	for _, m := range l.Members {
		isCovered[m.Region] = isCovered[m.Region] || seeds[m.Name].State == Well
	}
	rank := func(m Member) uint64 { return xxh3.HashStringSeed(m.Name, c.Salt) }
	for _, m := range slices.SortedFunc(slices.Values(l.Members), func(a, b Member) int { return cmp.Compare(rank(a), rank(b)) }) {
		isRemote := m.Region != c.Region
		if m.Address == "" || seeds[m.Name].IsSeed || isRemote && (c.StaysInside || isCovered[m.Region]) {
			continue
		}
		addresses = append(addresses, m.Address)
		isCovered[m.Region] = states[m.Address] <= Well
	}
	return addresses
}
