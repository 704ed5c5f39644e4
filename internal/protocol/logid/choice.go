package logid

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// The first choice waits this long for a majority of the listed nodes.
	firstWait = time.Second

	// A restored cluster is followed after it has served for this long, while no node of the old one has.
	// It takes longer if one of those is still connected, since that may only be waiting for a lease.
	waitIfGone      = 2 * time.Second
	waitIfConnected = 5 * time.Second

	// A restored cluster that has not been heard for this long must wait afresh. The client may have been paused.
	contestLingers = 1500 * time.Millisecond
)

// ErrUndecided means that more nodes must answer first. That lasts a second at most.
var ErrUndecided = errors.New("too few nodes have said which cluster they are of")

var (
	errEmpty = errors.New("it has no log yet: it is rejoining its cluster, or that needs perch init")
	errStray = errors.New("its cluster file lacks most of the listed addresses, so it may be of another cluster: correct the list")
	errTie   = errors.New("the listed nodes are of different clusters, in equal numbers: list those of one")
)

// A Claim is what a node says of itself. Only a lease proves that its log is the one that its cluster goes on with.
type Claim struct {
	ID
	IsLeased bool
}

// A Choice is the log that a client keeps to. The zero value has none yet.
type Choice struct {
	current  ID
	isProven bool
	backers  int // the most listed nodes that were ever of the current cluster at once
	changes  uint64
	left     []uint64 // the ids of earlier clusters

	claims  map[string]Claim  // by address; zero for a node that cannot be reached
	lastOf  map[string]uint64 // by address, the cluster that its node was of when it last answered
	strays  map[string]bool   // by address: see NoteAddresses
	firstAt time.Time         // of the first claim

	contestedAt time.Time // when a restored cluster last asked to be followed
	servedAt    time.Time // when the current log was last proven, or that contest began
}

// Current returns the log, which is zero until one has been chosen, and how often that has changed since.
func (c *Choice) Current() (_ ID, changes uint64) { return c.current, c.changes }

// IsContested reports whether the client must keep asking its nodes if they still serve the current log.
func (c *Choice) IsContested(now time.Time) bool { return now.Sub(c.contestedAt) < contestLingers }

// Lost says that a node cannot be reached.
func (c *Choice) Lost(address string) { c.note(address, Claim{}) }

// NoteAddresses takes those of a node's cluster file, before its claim. A node that answers among dead ones seems
// stray if its file lacks most of the list. That says nothing unless the list spells the node's own as the file does.
func (c *Choice) NoteAddresses(address string, known, listed []string) {
	shared := 0
	for _, other := range listed {
		if slices.Contains(known, other) {
			shared++
		}
	}
	if c.strays == nil {
		c.strays = map[string]bool{}
	}
	c.strays[address] = slices.Contains(known, address) && 2*shared < len(listed)
}

func (c *Choice) seemsStray(address string, listed int) bool {
	return c.strays[address] && 2*c.addressesOf(c.claims[address].Cluster) <= listed
}

func (c *Choice) note(address string, claim Claim) {
	if c.claims == nil {
		c.claims = map[string]Claim{}
		c.lastOf = map[string]uint64{}
	}
	c.claims[address] = claim
}

// Judge returns why one of so many listed nodes must not be used, or nil. The caller asks a refused node again and again.
func (c *Choice) Judge(address string, claim Claim, listed int, now time.Time) error {
	c.note(address, claim)
	c.lastOf[address] = claim.Cluster
	if claim.Cluster == 0 {
		return errEmpty
	}
	if c.current == (ID{}) {
		if c.seemsStray(address, listed) {
			return errStray
		}
		if err := c.chooseFirst(listed, now); err != nil {
			return err
		}
	}
	switch {
	case claim.ID == c.current:
	case c.isOutvotedBy(claim, listed):
		c.current = claim.ID
		c.changes++
	case c.mayFollow(claim, now):
		if claim.Cluster != c.current.Cluster {
			c.left = append(c.left, c.current.Cluster)
		}
		c.current = claim.ID
		c.changes++
	}
	c.backers = max(c.backers, c.supportOf(c.current.Cluster, c.current.Name)[ownNodes])
	if claim.ID != c.current {
		return fmt.Errorf("it is of cluster %v, and not of %v: check its address, or restart this program to change clusters", claim.ID, c.current)
	}
	if claim.IsLeased {
		c.isProven = true
		c.servedAt = now
	}
	return nil
}

// isOutvotedBy reports whether the choice rests on a minority of the list, and more nodes serve the claim's cluster.
// The client may have started while only a stale address answered, or while its own nodes named no log.
func (c *Choice) isOutvotedBy(claim Claim, listed int) bool {
	if isFinal := 2*c.backers > listed; isFinal {
		return false
	}
	if !claim.IsLeased || slices.Contains(c.left, claim.Cluster) {
		return false
	}
	theirs, ours := c.supportOf(claim.Cluster, claim.Name), c.supportOf(c.current.Cluster, c.current.Name)
	return theirs[leasedNodes] > c.backers && slices.Compare(theirs, ours) > 0
}

func (c *Choice) mayFollow(claim Claim, now time.Time) bool {
	switch {
	case !claim.IsLeased:
		return false
	case claim.Cluster == c.current.Cluster:
		return claim.Era >= c.current.Era || !c.isProven
	case claim.Name != c.current.Name, !claim.isRestored(), slices.Contains(c.left, claim.Cluster):
		return false
	case c.addressesOf(claim.Cluster) < c.addressesOf(c.current.Cluster): // It may be a drill, and the client cut off.
		return false
	}
	if !c.IsContested(now) {
		c.servedAt = now
	}
	c.contestedAt = now
	wait := waitIfGone
	for _, other := range c.claims {
		if other.Cluster == c.current.Cluster {
			wait = waitIfConnected
		}
	}
	return now.Sub(c.servedAt) >= wait
}

// addressesOf counts those at which a cluster was the last to answer.
func (c *Choice) addressesOf(cluster uint64) (count int) {
	for _, last := range c.lastOf {
		if last == cluster {
			count++
		}
	}
	return count
}

// chooseFirst takes the log with the most support.
func (c *Choice) chooseFirst(listed int, now time.Time) error {
	if c.firstAt.IsZero() {
		c.firstAt = now
	}
	var best ID
	most, isTie := []int{0, 0, 0}, false
	for address, claim := range c.claims {
		support := c.supportOf(claim.Cluster, claim.Name)
		switch order := slices.Compare(support, most); {
		case claim.Cluster == 0, order < 0, c.seemsStray(address, listed):
		case order > 0:
			best, most, isTie = claim.ID, support, false
		case claim.Cluster != best.Cluster:
			isTie = true
		default:
			best.Era = max(best.Era, claim.Era)
		}
	}
	hasMajority := 2*most[leasedNodes] > listed
	switch {
	case !hasMajority && len(c.claims) < listed && now.Sub(c.firstAt) < firstWait:
		return ErrUndecided
	case isTie:
		return errTie
	}
	c.current = best
	return nil
}

// These are the places of supportOf's counts, the weightiest first.
const (
	namedNodes = iota
	leasedNodes
	ownNodes
)

// supportOf counts the nodes with a cluster's name, its own nodes that hold a lease, and all of its own.
func (c *Choice) supportOf(cluster uint64, name string) []int {
	var named, leased, own int
	for _, claim := range c.claims {
		if claim.Name == name {
			named++
		}
		if claim.Cluster == cluster {
			own++
			if claim.IsLeased {
				leased++
			}
		}
	}
	return []int{namedNodes: named, leasedNodes: leased, ownNodes: own}
}
