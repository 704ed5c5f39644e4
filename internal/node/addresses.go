package node

import (
	"cmp"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/policy/contacts"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// listing is for replica.Config. A node that has nothing to tell the sentinels still tells its client address.
func (n *node) listing(machine *kv.Machine) func() *wire.Listing {
	bare := &wire.Listing{Client: n.self.Client}
	return func() *wire.Listing {
		if full := n.sentinel.Listing(); full != nil || machine.Level() < version.Addresses {
			return full
		}
		return bare
	}
}

// knownAddresses has those of former members too. A list of seeds that is out of date then still shows that it means this cluster.
func (n *node) knownAddresses() []string {
	addresses, err := n.store.NoteAddresses(n.opts.Cluster.ClientAddresses())
	if err != nil {
		n.opts.Log.Warn("cannot save the cluster file's client addresses", "error", err)
	}
	return addresses
}

// memberList is what edges and Go clients follow. A member's own word on its address comes before this node's file.
func (n *node) memberList() contacts.List {
	status := n.Status()
	told := map[wire.NodeID]string{status.Node: n.self.Client}
	for i := range status.Peers {
		told[status.Peers[i].Node] = cmp.Or(told[status.Peers[i].Node], status.Peers[i].Client)
	}
	list := contacts.List{Version: status.MembersVersion}
	for _, m := range status.Members {
		address := told[m.Node]
		for _, listed := range n.latestFile.Load().Nodes {
			if address == "" && listed.Name == string(m.Node) {
				address = listed.Client
			}
		}
		list.Members = append(list.Members, contacts.Member{Name: string(m.Node), Region: m.Region, Address: address})
	}
	return list
}
