package devcluster

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/config"
)

// A removed name never returns, so a machine that is added again needs another: use-1 becomes use-1.2, and then use-1.3.
// To this package it stays use-1, with the same ports, folder, links and log.

func machineOf(member string) string {
	machine, _, _ := strings.Cut(member, ".")
	return machine
}

// Rename gives a node that is down a new name in every cluster file. Its folder must be empty at its next start.
func (c *Cluster) Rename(target string) error {
	return c.rewrite(target, func(n *node) { n.renames.Add(1) })
}

// Reshare gives a node another share in every cluster file. It takes that at its next start with an empty folder.
func (c *Cluster) Reshare(target string, to share.Share) error {
	return c.rewrite(target, func(n *node) { n.reshared.Store(&to) })
}

// MemberName returns the name under which a node is a member now. Any other word comes back as it is.
func (c *Cluster) MemberName(node string) string {
	if h, isHost := c.driver.(*host); isHost {
		for _, n := range h.nodes {
			if n.Name == node {
				return n.memberName()
			}
		}
	}
	return node
}

func (n *node) memberName() string {
	if renames := n.renames.Load(); renames > 0 {
		return fmt.Sprintf("%s.%d", n.Name, renames+1)
	}
	return n.Name
}

func (c *Cluster) rewrite(target string, change func(*node)) error {
	h, isHost := c.driver.(*host)
	if !isHost {
		return fmt.Errorf("only the process that started the cluster can change %s in its files", target)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	i := slices.IndexFunc(h.nodes, func(n *node) bool { return n.Name == target })
	if i < 0 {
		return fmt.Errorf("there is no node %q", target)
	}
	change(h.nodes[i])
	return h.writeFiles()
}

// writeFiles writes the cluster file, and each node's own copy of it.
func (h *host) writeFiles() error {
	for _, n := range h.nodes {
		if err := h.writeFile(h.dir.nodeConfig(n.Name), h.network.SeenFrom(n.Name, h.config.Nodes)); err != nil {
			return err
		}
	}
	return h.writeFile(h.dir.config(), h.config.Nodes)
}

// writeFile replaces a file in one step, since nodes and commands may be reading it.
func (h *host) writeFile(path string, nodes []config.Node) error {
	file := *h.config
	file.Nodes = slices.Clone(nodes)
	for i, n := range h.nodes {
		file.Nodes[i].Name = n.memberName()
		if reshared := n.reshared.Load(); reshared != nil {
			file.Nodes[i].Share = *reshared
		}
	}
	if err := os.WriteFile(path+".new", file.Marshal(), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
