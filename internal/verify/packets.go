package verify

import (
	"errors"
	"fmt"
	"time"
)

// someLinks turns the blow's target into a set of links: the node's, its region's in one
// direction or both, or all between regions.
func (b *blow) someLinks() string {
	b.target = pick(b.random, []string{b.target, b.region, b.region + ":all", "all:" + b.region, "all"})
	return b.target
}

func (b *blow) loseEverywhere() error {
	b.target = "all"
	return b.cluster.Lose(b.target, b.percentUpTo(5))
}

func (b *blow) blackOut() error {
	return b.cluster.Blackout(b.someLinks(), b.upTo(300*time.Millisecond), time.Second)
}

// reorder duplicates packets too.
func (b *blow) reorder() error {
	links := b.someLinks()
	fraction := b.percentUpTo(30)
	return errors.Join(b.cluster.Reorder(links, fraction), b.cluster.Duplicate(links, fraction))
}

func (b *blow) narrow() error {
	megabits := 1 + b.random.IntN(15)
	b.detail = fmt.Sprint(megabits, " Mbit/s")
	return b.cluster.Narrow(b.someLinks(), float64(megabits)*1e6, 100*time.Millisecond)
}

func (b *blow) lowerMTU() error {
	bytes := pick(b.random, []int{576, 1200, 1280, 1400})
	blackHole := b.random.IntN(2) == 0
	b.detail = fmt.Sprint(bytes, " bytes")
	if blackHole {
		b.detail += ", black hole"
	}
	return b.cluster.LowerMTU(b.someLinks(), bytes, blackHole)
}
