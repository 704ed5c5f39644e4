package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/config"
)

// A folder is where a cluster lives:
//
//	cluster.toml   the cluster file, for clients and operators
//	use-1.toml     use-1's copy, with the peer addresses of the emulated network
//	use-1.log      its output
//	use-1/         its data
//	formed         exists once `perch init` has succeeded
//	control        a link to the control socket, while the cluster runs
type folder string

func (f folder) path(name string) string       { return filepath.Join(string(f), name) }
func (f folder) config() string                { return f.path("cluster.toml") }
func (f folder) nodeConfig(node string) string { return f.path(node + ".toml") }
func (f folder) log(node string) string        { return f.path(node + ".log") }
func (f folder) data(node string) string       { return f.path(node) }
func (f folder) formed() string                { return f.path("formed") }
func (f folder) control() string               { return f.path("control") }

// lock makes the folder, and keeps other clusters out until the file is closed.
func (f folder) lock() (*os.File, error) {
	if err := os.MkdirAll(string(f), 0o755); err != nil {
		return nil, err
	}
	file, err := os.Open(string(f))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("a cluster is running in %s: stop it, or choose another folder with --dir", f)
		}
		return nil, fmt.Errorf("cannot lock %s: %w", f, err)
	}
	return file, nil
}

// layOut decides the cluster file, keeping to the one already in the folder.
func layOut(dir folder, opts Options, ports *reservation) (*config.Cluster, error) {
	c := &config.Cluster{
		// The name is unique, so that clusters that share a machine can never
		// take each other's nodes for their own.
		Name:           fmt.Sprintf("dev-%06x", rand.N(1<<24)),
		MaxClockOffset: opts.MaxClockOffset,
		Nodes:          nameNodes(opts.Geography.Regions, opts.ReadersPerRegion),
	}
	shareOut(c.Nodes[opts.wholeNodes()*len(opts.Geography.Regions):], len(opts.Geography.Regions), opts.Shares)
	old, err := config.Load(dir.config())
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case !slices.EqualFunc(old.Nodes, c.Nodes, func(a, b config.Node) bool { return a.Name == b.Name && a.Share == b.Share }):
		return nil, fmt.Errorf("%s holds a cluster with other regions, readers or shares: start it as before, delete it, or choose another folder", dir)
	default:
		c.Name, c.Nodes = old.Name, old.Nodes
	}
	useDaemons(c, opts.ClockDaemons)
	switch {
	case opts.BasePort != 0:
		assignPorts(c.Nodes, opts.BasePort, 1000)
		err = ports.take(c.Nodes)
	case old != nil:
		err = ports.take(c.Nodes)
	default:
		err = ports.takeFree(c.Nodes)
	}
	if opts.NoSentinel {
		for i := range c.Nodes {
			c.Nodes[i].Replica = ""
			c.Nodes[i].Sentinel = ""
		}
	}
	return c, cmp.Or(c.Validate(), err)
}

func useDaemons(c *config.Cluster, addresses []string) {
	c.UsesDaemon = len(addresses) > 0
	for i := range c.Nodes {
		c.Nodes[i].ClockDaemon = ""
		if c.UsesDaemon {
			c.MaxClockOffset = 0
			c.Nodes[i].ClockDaemon = addresses[i%len(addresses)]
		}
	}
}

// nameNodes lists every region's first node before any second one, so that
// adding readers moves no region's port.
func nameNodes(regions []string, readers int) []config.Node {
	voters := min(7, (len(regions)-1)|1)
	var nodes []config.Node
	for n := range 1 + readers {
		for _, region := range regions {
			name := fmt.Sprintf("%s-%d", region, n+1)
			nodes = append(nodes, config.Node{Name: name, Region: region, Voter: len(nodes) < voters})
		}
	}
	return nodes
}

// shareOut takes nodes in the order of nameNodes.
func shareOut(nodes []config.Node, regions, shares int) {
	for i := range nodes {
		if shares > 0 {
			nodes[i].Share, _ = share.New(i/regions%shares+1, shares) // fillDefaults has checked the number.
		}
	}
}

func assignPorts(nodes []config.Node, base, stride int) {
	address := func(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
	near := 100 // as in 6401, 6501 and 6601
	replicas, sentinels := near, 2*near
	if len(nodes) > near || stride < 3*near {
		replicas = 3 * stride
		sentinels = 4 * stride
	}
	for i := range nodes {
		n, port := &nodes[i], base+i
		n.Client, n.Peer, n.Admin = address(port), address(port+stride), address(port+2*stride)
		n.Replica = address(port + replicas)
		n.Sentinel = address(port + sentinels)
	}
}

// A reservation keeps other clusters off the nodes' ports before those are bound, and
// while a node is down.
type reservation []net.PacketConn

// reserve holds the UDP port of the same number on another loopback address, since a node uses both
// protocols on its own. Where there is no other address, it holds a port whose number follows from it.
func reserve(address string) (net.PacketConn, error) {
	local, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: local.Port})
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		return net.ListenUDP("udp", &net.UDPAddr{IP: local.IP, Port: 25_000 + local.Port%40_000})
	}
	return socket, err
}

func (r *reservation) take(nodes []config.Node) error {
	for _, n := range nodes {
		for _, address := range n.Addresses() {
			if err := r.add(address); err != nil {
				return errPortTaken(n, err)
			}
		}
	}
	return checkPorts(nodes)
}

func (r *reservation) add(address string) error {
	socket, err := reserve(address)
	if err == nil {
		*r = append(*r, socket)
	}
	return err
}

func (r *reservation) release() {
	for _, socket := range *r {
		_ = socket.Close()
	}
	*r = nil
}

// takeFree looks below the range from which the system hands out ports.
// A port from that range could go to any outgoing connection while its node is
// down, and the node could then not restart. Some systems start it at 16384.
func (r *reservation) takeFree(nodes []config.Node) (err error) {
	for range 100 {
		r.release()
		assignPorts(nodes, 10_000+rand.N(6_000), len(nodes))
		if err = r.take(nodes); err == nil {
			break
		}
	}
	return err
}

func checkPorts(nodes []config.Node) error {
	for _, n := range nodes {
		for _, address := range n.Addresses() {
			if err := CheckPort(address); err != nil {
				return errPortTaken(n, err)
			}
		}
	}
	return nil
}

// CheckPort returns nil if a node could listen on an address.
func CheckPort(address string) error {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	// A child that is being started has a copy of the socket until it runs its program.
	// So to close ours is not enough to free the port.
	if socket, err := l.(*net.TCPListener).SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) {
			_ = syscall.Shutdown(int(fd), syscall.SHUT_RDWR) // Only Linux does this for a listener.
		})
	}
	return l.Close()
}

func errPortTaken(n config.Node, cause error) error {
	return fmt.Errorf("%s cannot have its port: stop what is using it, or choose other ports (%w)", n.Name, cause)
}

// maxSkew is how far apart any two emulated wall clocks may be. A node lets
// drift take its clock up to half of this from true time, and no further.
const maxSkew = 50 * time.Millisecond

// clockArgs skews the clock of the i-th node, keeping any two within bound.
func clockArgs(i int, bound time.Duration) []string {
	offsets := [...]time.Duration{2, -4, 4, 0, -2} // in tenths of the bound
	drifts := [...]int{-100, -200, 200, 100, 0}    // in ppm
	offset, drift := offsets[i%len(offsets)], drifts[i%len(drifts)]
	if bound == 0 || bound >= maxSkew {
		bound = maxSkew
	} else {
		drift = 0 // in time, any drift would break so tight a bound
	}
	return []string{"--clock-offset", (offset * bound / 10).String(), "--clock-drift-ppm", strconv.Itoa(drift)}
}
