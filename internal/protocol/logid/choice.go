package logid

import (
	"errors"
	"fmt"
	"time"
)

const (
	// The first choice waits this long for a majority of the listed nodes.
	firstWait = time.Second

	// After an operator's word, the present log has so long to show that it still serves.
	answerTime = 2 * time.Second

	// The word lapses after this long, so that it cannot meet a later drill.
	wordLasts = 10 * time.Second
)

const advice = "send the edge SIGHUP, or call Bond.FollowRestore"

// ErrUndecided means that more nodes must answer first. That lasts a second at most.
var ErrUndecided = errors.New("too few nodes have said which cluster they are of")

var (
	errEmpty    = errors.New("it has no log yet: it is rejoining its cluster, or that needs perch init")
	errNameless = errors.New("it does not say which cluster it is of: upgrade it")
	errOutvoted = errors.New("most listed nodes have turned out to be of another cluster than the one in use, so neither is used: " +
		"correct the list, or to use theirs " + advice)
)

// A standing says how much of the list has been of the chosen cluster.
type standing uint8

const (
	provisional standing = iota // never a majority
	confirmed                   // a majority, at one time
	outvoted                    // a majority has served another, while this one was provisional
)

// A Choice is the log that a client keeps to. The zero value has none yet.
type Choice struct {
	current  ID
	standing standing
	isProven bool // by a lease
	witness  witness
	changes  uint64

	claims  claims
	firstAt time.Time // of the first claim
	wordAt  time.Time // of the operator's word; zero once that is spent
}

// Current returns the log, which is zero until one has been chosen, and how often that has changed since.
func (c *Choice) Current() (_ ID, changes uint64) { return c.current, c.changes }

// IsInDoubt reports whether the client must keep asking the nodes in use for their claims.
func (c *Choice) IsInDoubt(now time.Time) bool {
	return c.standing == outvoted || now.Sub(c.wordAt) < wordLasts
}

// FollowRestore is the operator's word. Unless the present log still serves, the client chooses afresh among its
// own cluster and those restored under its name, and forgets the positions that it knew.
func (c *Choice) FollowRestore(now time.Time) { c.wordAt = now }

// Lost says that a node cannot be reached. Another process may be the next to answer at its address.
func (c *Choice) Lost(address string) {
	c.note(address, Claim{})
	delete(c.witness.debts, address)
}

func (c *Choice) note(address string, claim Claim) {
	if c.claims == nil {
		c.claims = claims{}
	}
	c.claims[address] = claim
}

// JudgeNameless is Judge for a node of a release that makes no claim. It is used only where no other is.
func (c *Choice) JudgeNameless(address string) error {
	c.Lost(address)
	if c.current != (ID{}) {
		return errNameless
	}
	return nil
}

// Judge returns why a listed node must not be used, or nil. The caller asks a refused node again and again.
func (c *Choice) Judge(address string, claim Claim, w Wanted, now time.Time) error {
	if w.Name != "" && claim.Name != w.Name {
		c.Lost(address)
		return fmt.Errorf("it is of cluster %q, and not of %q: check its address, and --cluster or Options.Cluster", claim.Name, w.Name)
	}
	c.note(address, claim)
	if claim.Cluster == 0 {
		return errEmpty
	}
	if c.current == (ID{}) {
		if err := c.chooseFirst(claim, w, now); err != nil {
			return err
		}
	}
	err := c.admit(address, claim, w, now)
	if err != nil && err != ErrLagging && c.mayStartOver(claim, w, now) {
		c.keepTo(claim.ID)
		c.changes++
		return c.admit(address, claim, w, now)
	}
	return err
}

func (c *Choice) chooseFirst(claim Claim, w Wanted, now time.Time) error {
	if c.firstAt.IsZero() {
		c.firstAt = now
	}
	hasMajority := w.isMajority(c.claims.supportOf(claim.Cluster).leased)
	if !hasMajority && len(c.claims) < len(w.Addresses) && now.Sub(c.firstAt) < firstWait {
		return ErrUndecided
	}
	best, err := c.claims.best(w)
	if err == nil {
		c.keepTo(best)
	}
	return err
}

// keepTo forgets all about the last log, and takes the positions that have been told of the new one.
func (c *Choice) keepTo(id ID) {
	*c = Choice{current: id, changes: c.changes, claims: c.claims, witness: witness{debts: map[string]debt{}}}
	for _, claim := range c.claims {
		if claim.ID == id {
			c.witness.note(claim)
		}
	}
}

func (c *Choice) admit(address string, claim Claim, w Wanted, now time.Time) error {
	c.countVotes(claim, w)
	switch {
	case c.standing == outvoted:
		return errOutvoted
	case claim.ID == c.current:
	case claim.Cluster != c.current.Cluster && claim.Name == c.current.Name:
		return fmt.Errorf("it is of cluster %v, and not of %v: if that was restored to take the other's place, %s", claim.ID, c.current, advice)
	case claim.Cluster == c.current.Cluster && claim.Era < c.current.Era && c.isProven: // One that never served gives way.
		return fmt.Errorf("its log %s is from before a recovery, so it is catching up, or has an old disk: if the recovery is lost for good, %s", claim.Short(), advice)
	case claim.Cluster != c.current.Cluster, !claim.IsLeased:
		return fmt.Errorf("it is of cluster %v, and not of %v: check its address, or restart this program to change clusters", claim.ID, c.current)
	case claim.Position < c.witness.highest: // A recovery from good disks loses nothing.
		return errBehind
	case c.witness.trail.differs(claim.Trail):
		return errParted
	default:
		c.current = claim.ID
		c.changes++
	}
	if err := c.witness.judge(address, claim, now); err != nil {
		return err
	}
	if claim.IsLeased {
		c.isProven = true
		if !claim.AskedAt.Before(c.wordAt) {
			c.wordAt = time.Time{}
		}
	}
	return nil
}

func (c *Choice) countVotes(claim Claim, w Wanted) {
	if c.standing != provisional {
		return
	}
	switch listed := c.claims.among(w); {
	case w.isMajority(listed.supportOf(c.current.Cluster).all):
		c.standing = confirmed
	case w.isMajority(listed.supportOf(claim.Cluster).leased):
		c.standing = outvoted
	}
}

// mayStartOver reports whether the operator's word lets the client take the log of a node that it has refused.
func (c *Choice) mayStartOver(claim Claim, w Wanted, now time.Time) bool {
	waited := now.Sub(c.wordAt)
	if waited < answerTime || waited >= wordLasts {
		return false
	}
	mayTakeName := claim.Name == c.current.Name || c.standing == outvoted
	hasItsData := claim.Cluster == c.current.Cluster || claim.isRestored() || c.standing == outvoted
	return claim.IsLeased && mayTakeName && hasItsData && claim.Cluster == c.successor(w)
}

// successor returns the cluster that an operator's word means, or zero. The listed nodes may have been replaced long
// ago, so the restored cluster may stand where the members stood. If both places serve, and differ, one is a drill.
func (c *Choice) successor(w Wanted) uint64 {
	best, _ := c.claims.best(w) // It is zero if there is none.
	heir, _ := c.claims.best(Wanted{Name: w.Name, Addresses: w.Members})
	switch {
	case c.standing == outvoted, heir.Cluster == 0, c.claims.supportOf(heir.Cluster).leased == 0:
		return best.Cluster
	case best.Cluster == 0, best.Cluster == heir.Cluster, c.claims.supportOf(best.Cluster).leased == 0:
		return heir.Cluster
	}
	return 0
}
