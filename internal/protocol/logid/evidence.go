package logid

import (
	"errors"
	"maps"
	"slices"
	"time"
)

var (
	errUnproven = errors.New("nothing shows that the list means its cluster, since under a majority of the list answers as that, or is in its cluster file: " +
		"correct the list, or name the cluster with --cluster or Options.Cluster")
	errTie = errors.New("the listed nodes are of different clusters, in equal numbers: list those of one")
)

// Wanted is all that a client is told of its cluster.
type Wanted struct {
	Name      string   // empty if it is not told
	Addresses []string // as its user listed them

	// Members are the addresses that the chosen cluster has given. They are that cluster's own word, so they
	// count in no vote for or against it. They matter only at an operator's word: see mayStartOver.
	Members []string
}

func (w Wanted) isMajority(addresses int) bool { return 2*addresses > len(w.Addresses) }

// A Claim is what a node says of itself. Only a lease proves that its log is the one that its cluster goes on with.
type Claim struct {
	ID
	IsLeased  bool
	Position  uint64 // the last that it has applied
	Trail     Trail
	Addresses []string  // of all nodes in its cluster file, and in those of its earlier starts
	AskedAt   time.Time // the claim is from after this
}

// claims has the last of each node that can be reached, by address.
type claims map[string]Claim

// among leaves out the nodes that are not on a list.
func (all claims) among(w Wanted) claims {
	listed := maps.Clone(all)
	maps.DeleteFunc(listed, func(address string, _ Claim) bool { return !slices.Contains(w.Addresses, address) })
	return listed
}

// A support counts the listed nodes of one cluster.
type support struct{ leased, all int }

func (s support) isOver(other support) bool {
	return s.leased > other.leased || s.leased == other.leased && s.all > other.all
}

func (all claims) supportOf(cluster uint64) (s support) {
	for _, claim := range all {
		if claim.Cluster != cluster {
			continue
		}
		s.all++
		if claim.IsLeased {
			s.leased++
		}
	}
	return s
}

func (all claims) countNamed(name string) (count int) {
	for _, claim := range all {
		if claim.Name == name {
			count++
		}
	}
	return count
}

// isMeant reports whether there is evidence that the list means the cluster of the node at an address.
//
// One stray node among dead ones looks like one good node among dead ones, and a client must start while its
// region is down. So if no majority answers, the node's cluster file or its name may stand in for that.
func (all claims) isMeant(address string, w Wanted) bool {
	claim, shared := all[address], 0
	for _, listed := range w.Addresses {
		if slices.Contains(claim.Addresses, listed) {
			shared++
		}
	}
	switch own := all.supportOf(claim.Cluster).all; {
	case claim.Cluster == 0:
		return false
	case w.isMajority(own), w.isMajority(shared):
		return true
	case 2*own == len(w.Addresses) && all.countNamed(claim.Name) == len(w.Addresses): // The rest are left over from a restore, perhaps.
		return true
	case claim.isRestored(): // A drill has the name of the cluster that it copies.
		return false
	}
	// A file that spells this address as the list does, and lacks most others, is that of a namesake.
	isNamesake := slices.Contains(claim.Addresses, address) && w.isMajority(len(w.Addresses)-shared)
	return claim.Name == w.Name && !isNamesake
}

// best returns the latest era of the cluster with the most support, among those that the list may mean.
func (all claims) best(w Wanted) (best ID, _ error) {
	all = all.among(w)
	most, isTie := support{}, false
	for address, claim := range all {
		switch s := all.supportOf(claim.Cluster); {
		case !all.isMeant(address, w), most.isOver(s):
		case s.isOver(most):
			best, most, isTie = claim.ID, s, false
		case claim.Cluster != best.Cluster:
			isTie = true
		default:
			best.Era = max(best.Era, claim.Era)
		}
	}
	switch {
	case isTie:
		return ID{}, errTie
	case best == ID{}:
		return ID{}, errUnproven
	}
	return best, nil
}
