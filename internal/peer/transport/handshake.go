package transport

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"

	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/wire"
)

// A version numbers the format of everything that follows the handshake. A node speaks each from
// OldestVersion to Version, and two nodes use the newest that both do. So a release that keeps its
// predecessor's version can be rolled out one node at a time.
const (
	OldestVersion = 6
	Version       = 6
)

const maxHandshake = 4 << 10

// hello is the first frame from the dialler. It and the verdict are JSON, and
// will stay so, so that any two versions can at least tell each other no.
type hello struct {
	// Until the verdict comes, the dialler sends only what its oldest version has.
	Version int `json:"version"`
	Oldest  int `json:"oldest"`

	Cluster string      `json:"cluster"`
	From    wire.NodeID `json:"from"`
	To      wire.NodeID `json:"to"`
	Lane    wire.Lane   `json:"lane"`

	// Address lets a node be answered by peers that know nothing of it.
	Address string `json:"address"`

	// On the control lane, Secret offers datagrams sealed under it. They are taken if the two
	// nodes' regions differ. Within a region, TCP repairs a loss quickly and costs less.
	Secret []byte `json:"secret,omitempty"`
	Region string `json:"region,omitempty"`

	// Transfer lets a snapshot be sent in datagrams, under that number.
	Transfer uint64 `json:"transfer,omitempty"`
}

// verdict answers a hello.
type verdict struct {
	Refusal refusal `json:"refusal,omitempty"`
	Version int     `json:"version,omitempty"`

	// Datagrams accepts the hello's Secret or Transfer.
	Datagrams bool `json:"datagrams,omitempty"`
}

// refusal says why a connection is unwelcome, in words for either end's log.
type refusal string

func (r refusal) Error() string { return string(r) }

func (t *Transport) hello(to wire.NodeID, lane wire.Lane) hello {
	return hello{
		Version: Version, Oldest: OldestVersion, Cluster: t.opts.Cluster, From: t.opts.Self, To: to, Lane: lane,
		Address: t.opts.Addresses[t.opts.Self], Region: t.opts.Region,
	}
}

// accede returns the verdict on a hello that is welcome.
func (t *Transport) accede(h hello) verdict {
	v := verdict{Version: min(h.Version, Version)}
	switch h.Lane {
	case wire.ControlLane:
		v.Datagrams = t.pump != nil && len(h.Secret) == len(datagram.Secret{}) && h.Region != t.opts.Region
	case snapshotLane:
		p := t.peer(h.From)
		v.Datagrams = h.Transfer != 0 && p != nil && p.path.inUse.Load()
	}
	return v
}

// judge returns "" if h is welcome.
func (t *Transport) judge(h hello) refusal {
	var why string
	switch self := t.opts.Self; {
	case h.Version < OldestVersion || h.Oldest > Version:
		why = fmt.Sprintf("%q speaks versions %d to %d of the peer format and %q speaks %d to %d: upgrade the older node",
			h.From, cmp.Or(h.Oldest, h.Version), h.Version, self, OldestVersion, Version)
	case h.Cluster != t.opts.Cluster:
		why = fmt.Sprintf("%q is of cluster %q and %q is of cluster %q: correct the peer addresses in the cluster file", h.From, h.Cluster, self, t.opts.Cluster)
	case h.To != self:
		why = fmt.Sprintf("%q dialled %q and reached %q: correct the peer addresses in the cluster file", h.From, h.To, self)
	case h.From == self || h.From == "":
		why = fmt.Sprintf("%q was dialled by a node named %q: give each node its own name", self, h.From)
	case h.Lane >= messageLanes && h.Lane != snapshotLane:
		why = fmt.Sprintf("%q has no lane %d: upgrade it", self, h.Lane)
	}
	return refusal(why)
}

func writeJSON[T hello | verdict](w io.Writer, v T) error {
	text, err := json.Marshal(v)
	if err == nil {
		_, err = w.Write(appendFrame(nil, func(b []byte) []byte { return append(b, text...) }))
	}
	return err
}

// readJSON reads not a byte beyond its frame.
func readJSON[T hello | verdict](r io.Reader) (v T, err error) {
	text, err := readFrame(r, maxHandshake)
	if err == nil {
		err = json.Unmarshal(text, &v)
	}
	return v, err
}

// readVerdict returns a refusal as an error.
func readVerdict(r io.Reader) (verdict, error) {
	v, err := readJSON[verdict](r)
	if err == nil && v.Refusal != "" {
		return v, v.Refusal
	}
	return v, err
}
