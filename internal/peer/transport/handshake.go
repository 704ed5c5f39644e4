package transport

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Version numbers the format of everything that follows the handshake. Nodes of different versions refuse each
// other, so to raise it stops every cluster that upgrades. Add a feature level instead: see package version.
// Version 6 was used by builds that were never released.
const Version = 9

// snapshotLane marks a connection that carries one snapshot and no messages.
const snapshotLane wire.Lane = 255

const maxHandshake = 4 << 10

// hello is the first frame from the dialler. It and the verdict are JSON, and
// will stay so, so that any two versions can at least tell each other no.
type hello struct {
	Version int         `json:"version"`
	Cluster string      `json:"cluster"`
	From    wire.NodeID `json:"from"`
	To      wire.NodeID `json:"to"`
	Lane    wire.Lane   `json:"lane"`

	// Levels are those of the dialler's build. The log says which of them is in use (R29).
	Levels version.Range `json:"levels,omitzero"`

	// Address lets a node be answered by peers that know nothing of it.
	Address string `json:"address"`

	// Unstarted is for Options.Refused. Earlier releases neither send nor read it.
	Unstarted bool `json:"unstarted,omitempty"`

	// Region is given by a node that can use datagrams.
	Region string `json:"region,omitempty"`

	// Series names the numbering of the messages. First is the number of this connection's first,
	// unless a note says otherwise, and none before it is worth waiting for.
	Series uint64 `json:"series,omitempty"`
	First  uint64 `json:"first,omitempty"`

	// Transfer names the snapshot that is asked for.
	Transfer uint64 `json:"transfer,omitempty"`
}

// verdict answers a hello. On a lane, only the answers to questions follow it.
type verdict struct {
	Refusal refusal `json:"refusal,omitempty"`

	// Datagrams says that both nodes can use them, and are of different regions.
	Datagrams bool `json:"datagrams,omitempty"`

	// Compressed says that this node takes compressed commands. Earlier releases do not.
	Compressed bool `json:"compressed,omitempty"`

	// Requests says that it takes a requestLane, or a tunnel. Earlier releases do not.
	Requests bool `json:"requests,omitempty"`
}

// refusal says why a connection is unwelcome, in words for either end's log.
type refusal string

func (r refusal) Error() string { return string(r) }

func (t *Transport) hello(to wire.NodeID, lane wire.Lane) hello {
	unstarted := t.opts.Unstarted != nil && t.opts.Unstarted()
	h := hello{
		Version: Version, Cluster: t.opts.Cluster, From: t.opts.Self, To: to, Lane: lane,
		Address: t.opts.Addresses[t.opts.Self], Unstarted: unstarted, Levels: version.Build,
	}
	if t.opts.Datagrams != nil {
		h.Region = t.opts.Region
	}
	return h
}

func (t *Transport) takesDatagrams(h hello) bool {
	return t.opts.Datagrams != nil && h.Region != "" && h.Region != t.opts.Region
}

// judge returns "" if h is welcome.
func (t *Transport) judge(h hello) refusal {
	var why string
	switch self := t.opts.Self; {
	case h.Version != Version:
		why = fmt.Sprintf("%q speaks version %d of the peer format and %q speaks version %d: upgrade the older node", h.From, h.Version, self, Version)
	case !h.Levels.Overlaps(version.Build):
		why = fmt.Sprintf("%q has %v and %q has %v: upgrade by way of a release between the two", h.From, h.Levels, self, version.Build)
	case h.Cluster != t.opts.Cluster:
		why = fmt.Sprintf("%q is of cluster %q and %q is of cluster %q: correct the peer addresses in the cluster file", h.From, h.Cluster, self, t.opts.Cluster)
	case h.To != self:
		why = fmt.Sprintf("%q dialled %q and reached %q: correct the peer addresses in the cluster file", h.From, h.To, self)
	case h.From == self || h.From == "":
		why = fmt.Sprintf("%q was dialled by a node named %q: give each node its own name", self, h.From)
	case h.Lane >= wire.Lanes && h.Lane != snapshotLane && h.Lane != scanLane && (h.Lane != requestLane || t.opts.Answer == nil):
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
