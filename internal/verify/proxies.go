package verify

import (
	"maps"
	"slices"

	"github.com/perchdb/perch/internal/config"
	"github.com/perchdb/perch/internal/history"
)

// entrances returns the nodes, and the proxies as if they were nodes of no region. No fault strikes those.
func (r *run) entrances() []config.Node {
	all := slices.Clone(r.Nodes)
	for _, region := range slices.Sorted(maps.Keys(r.Proxies)) {
		all = append(all, r.proxyOf(region))
	}
	return all
}

func (r *run) proxyOf(region string) config.Node {
	return config.Node{Name: "proxy-" + region, Client: r.Proxies[region]}
}

// forgetProxiesTokens takes out of the log the tokens that no client chose. Those entries are
// then matched to writes by their arguments, so one that a proxy applied twice still shows. A
// token's second entry keeps it, and so matches no write at all.
func forgetProxiesTokens(ops []history.Op, log []history.Entry) {
	chosen := map[string]bool{}
	for _, op := range ops {
		if op.Args[0] == "ONCE" {
			chosen[op.Args[1]] = true
		}
	}
	forgotten := map[string]bool{}
	for i, entry := range log {
		if !chosen[entry.Token] && !forgotten[entry.Token] {
			forgotten[entry.Token] = true
			log[i].Token = ""
		}
	}
}
