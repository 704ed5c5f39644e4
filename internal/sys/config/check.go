package config

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/perchdb/perch/internal/sys/access"
)

var (
	// Names appear in paths, INFO lines and metric labels, so they are plain.
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]{0,252}$`)
)

// Node returns the node with the given name.
func (c *Cluster) Node(name string) (Node, error) {
	var names []string
	for _, n := range c.Nodes {
		if n.Name == name {
			return n, nil
		}
		names = append(names, n.Name)
	}
	return Node{}, fmt.Errorf("cluster %s has no node %q: its nodes are %s", c.Name, name, strings.Join(names, ", "))
}

// ClientAddresses returns those of all nodes.
func (c *Cluster) ClientAddresses() (addresses []string) {
	for _, n := range c.Nodes {
		addresses = append(addresses, n.Client)
	}
	return addresses
}

// Regions returns the nodes' regions in order of first appearance.
func (c *Cluster) Regions() []string {
	var regions []string
	for _, n := range c.Nodes {
		if !slices.Contains(regions, n.Region) {
			regions = append(regions, n.Region)
		}
	}
	return regions
}

// Validate checks what must hold of every cluster at all times.
func (c *Cluster) Validate() error {
	if err := CheckName("cluster", c.Name); err != nil {
		return err
	}
	if err := c.checkClocks(); err != nil {
		return err
	}
	names := map[string]bool{}
	users := map[string]string{} // by address
	for i, n := range c.Nodes {
		if err := n.Validate(); err != nil {
			return fmt.Errorf("[[node]] number %d (%q): %w", i+1, n.Name, err)
		}
		if names[n.Name] {
			return fmt.Errorf("two nodes are named %q: give each its own name", n.Name)
		}
		names[n.Name] = true
		for _, a := range n.addresses() {
			user := fmt.Sprintf("the %s address of %s", a.field, n.Name)
			if other, taken := users[a.value]; taken {
				return fmt.Errorf("%s is both %s and %s: give each its own port", a.value, other, user)
			}
			users[a.value] = user
		}
	}
	if total, _ := c.countVoters(); total == 0 {
		return errors.New("there is no voter: add a [[node]] table with name, region, client, peer and admin, and without voter = false")
	}
	for i, u := range c.Users {
		if err := CheckName("name", u.Name); err != nil {
			return fmt.Errorf("[[user]] number %d: %w", i+1, err)
		}
	}
	return access.Check(c.Users)
}

// Validate checks the node's own fields.
func (n Node) Validate() error {
	if err := CheckName("name", n.Name); err != nil {
		return err
	}
	if err := CheckName("region", n.Region); err != nil {
		return err
	}
	for _, a := range n.addresses() {
		if err := a.check(); err != nil {
			return err
		}
	}
	return nil
}

// CheckName says whether value may name a cluster, a node or a region. Its
// error calls the value by the name of its field.
func CheckName(field, value string) error {
	if value == "" {
		return fmt.Errorf(`%s is missing: add %s = "..."`, field, field)
	}
	if !namePattern.MatchString(value) {
		return fmt.Errorf("%s is %q: use up to 63 letters, digits, '.', '_' and '-', starting with a letter or digit", field, value)
	}
	return nil
}

// CheckPlacement says whether c is a sound shape for a new cluster: 1, 3, 5 or
// 7 voters, of which a majority outlives the loss of any one region. With fewer
// than three regions no placement can do that, so it is only a warning.
//
// It is apart from Validate because voters change one at a time: on the way
// from one sound shape to another, a cluster passes through unsound ones.
func (c *Cluster) CheckPlacement() (warning string, err error) {
	total, byRegion := c.countVoters()
	if total%2 == 0 || total > 7 {
		return "", fmt.Errorf("there are %d voters: a new cluster needs 1, 3, 5 or 7, so add one or set voter = false on the rest", total)
	}
	regions := c.Regions()
	for _, r := range regions {
		if total-byRegion[r] > total/2 {
			continue
		}
		problem := fmt.Sprintf("region %s holds %d of %d voters, so losing it would stop the cluster", r, byRegion[r], total)
		if len(regions) < 3 {
			return problem + ": use three regions or more to survive that", nil
		}
		return "", errors.New(problem + ": spread the voters so that each region holds fewer than half")
	}
	return "", nil
}

func (c *Cluster) countVoters() (total int, byRegion map[string]int) {
	byRegion = map[string]int{}
	for _, n := range c.Nodes {
		if n.Voter {
			total++
			byRegion[n.Region]++
		}
	}
	return total, byRegion
}

// AllLoopback reports whether every address in the file is reachable from this
// machine alone. It resolves no names: of those, only "localhost" counts.
func (c *Cluster) AllLoopback() bool {
	for _, n := range c.Nodes {
		for _, a := range n.addresses() {
			if !IsLoopback(a.value) {
				return false
			}
		}
	}
	return true
}

type address struct{ field, value string }

func (n Node) addresses() []address {
	all := []address{{"client", n.Client}, {"peer", n.Peer}, {"admin", n.Admin}}
	for _, optional := range []address{{"replica", n.Replica}, {"sentinel", n.Sentinel}} {
		if optional.value != "" {
			all = append(all, optional)
		}
	}
	return all
}

// Addresses lists all that the node listens on.
func (n Node) Addresses() (values []string) {
	for _, a := range n.addresses() {
		values = append(values, a.value)
	}
	return values
}

func (a address) check() error {
	host, port, err := net.SplitHostPort(a.value)
	if err != nil {
		return fmt.Errorf(`%s is %q: give a host and a port, such as "10.0.0.1:6401" or "[::1]:6401"`, a.field, a.value)
	}
	if p, err := strconv.ParseUint(port, 10, 16); err != nil || p == 0 {
		return fmt.Errorf("%s is %q: give a port from 1 to 65535", a.field, a.value)
	}
	ip, err := netip.ParseAddr(host)
	if ip.IsUnspecified() || err != nil && !hostPattern.MatchString(host) {
		return fmt.Errorf("%s is %q: give the host name or IP address at which others reach this node", a.field, a.value)
	}
	return nil
}

// IsLoopback reports whether a host and port are of this machine alone. It decides both whether
// a file needs passwords and what a node listens on, so that the two cannot disagree.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address) // a malformed address has no host, and is not loopback
	ip, _ := netip.ParseAddr(host)
	return ip.IsLoopback() || strings.EqualFold(host, "localhost")
}
