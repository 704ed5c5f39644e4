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

func (b *blow) percentUpTo(limit int) (fraction float64) {
	percent := 1 + b.random.IntN(limit)
	b.detail = fmt.Sprint(percent, "%")
	return float64(percent) / 100
}

func (b *blow) lose() error { return b.cluster.Lose(b.target, b.percentUpTo(30)) }

func (b *blow) loseBursts() error { return b.cluster.LoseBursts(b.someLinks(), b.percentUpTo(5)) }

func (b *blow) blackOut() error {
	return b.cluster.Blackout(b.someLinks(), b.upTo(300*time.Millisecond), time.Second)
}

// reorder duplicates packets too.
func (b *blow) reorder() error {
	links := b.someLinks()
	fraction := b.percentUpTo(30)
	return errors.Join(b.cluster.Reorder(links, fraction, 30*time.Millisecond), b.cluster.Duplicate(links, fraction))
}

func (b *blow) dropLargeDatagrams() error {
	bytes := pick(b.random, []int{576, 1000, 1200})
	b.detail = fmt.Sprint("above ", bytes, " bytes")
	return b.cluster.LowerMTU(b.someLinks(), bytes, true)
}
