package cut

import (
	"context"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/clock"
)

// sumsInterval is how often a voter asks for the sums that it lacks.
const sumsInterval = time.Second

// CollectSums runs until ctx ends. After each audit, it gives the store the sums of the bins that only this voter's
// keepers have. So a voter vouches for its whole replica, as a whole voter does for its own disk (R21).
func (n *Node) CollectSums(ctx context.Context) {
	for clock.Sleep(ctx, sumsInterval) {
		status := n.Status()
		if status == nil || status.Share.IsWhole() {
			continue
		}
		keepers := slices.DeleteFunc(slices.Clone(status.Members), func(m wire.Member) bool { return m.Completes != status.Node })
		shares := []share.Share{status.Share}
		for _, m := range keepers {
			shares = append(shares, m.Share)
		}
		pieces, _ := share.Selection{Bins: share.Whole.Span()}.Divide(shares)
		for _, p := range pieces {
			if p.Supplier > 0 && n.Store.WantsSums(p.Keys.Bins) {
				keeper := keepers[p.Supplier-1].Node
				n.Store.AddSums(keeper, n.askForSums(ctx, status, keeper, p.Keys))
			}
		}
	}
}

// askForSums returns none if the keeper fails.
func (n *Node) askForSums(ctx context.Context, status *replica.Status, node wire.NodeID, keys share.Selection) store.Sums {
	i := slices.IndexFunc(status.Peers, func(p replica.PeerStatus) bool { return p.Node == node && !p.Silent })
	if i < 0 {
		return store.Sums{}
	}
	s := newSession(ctx, terms{bins: keys.Bins, copies: 1, isRough: true, isForAudit: true})
	defer s.end()
	if n.open(s, status, status.Peers[i:i+1], false) != nil {
		return store.Sums{}
	}
	answers, err := s.Ask(ctx, Request{Kind: sums, Keys: keys})
	if err != nil {
		return store.Sums{}
	}
	return answers[0].Sums
}
