package certs

import (
	"crypto/tls"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/config"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func cluster(name, dir string, nodes ...string) *config.Cluster {
	c := &config.Cluster{Name: name, Certs: dir}
	for _, n := range nodes {
		c.Nodes = append(c.Nodes, config.Node{Name: n, Client: n + ".example:1", Admin: "10.0.0.1:2"})
	}
	must(Make(c, false))
	return c
}

// meet returns whom the acceptor takes the dialler for, and whether the dialler is content.
func meet(t *testing.T, dialler *Node, to wire.NodeID, acceptor *Node) (from wire.NodeID, content bool) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	out := must(net.Dial("tcp", l.Addr().String()))
	in := must(l.Accept())
	defer func() { _, _, _ = l.Close(), in.Close(), out.Close() }()
	dialled := make(chan error)
	go func() {
		_, err := dialler.Client(t.Context(), out, to)
		dialled <- err
	}()
	_, from, _ = acceptor.Server(t.Context(), in)
	return from, <-dialled == nil
}

func TestPeersKnowEachOtherByClusterAndName(t *testing.T) {
	c := cluster("kestrel", t.TempDir(), "a", "b")
	a, b := must(Load(c, "a")), must(Load(c, "b"))
	if from, content := meet(t, a, "b", b); from != "a" || !content {
		t.Fatal(from, content)
	}
	if _, content := meet(t, a, "c", b); content {
		t.Error("b passed for c")
	}
	for what, own := range map[string]tls.Certificate{
		"another authority's certificate": must(Load(cluster("kestrel", t.TempDir(), "x"), "x")).own,
		"another cluster's certificate":   must(Load(cluster("other", c.Certs, "x"), "x")).own,
		"the certificate without its key": {Certificate: a.own.Certificate, PrivateKey: b.own.PrivateKey},
	} {
		impostor := &Node{cluster: "kestrel", own: own, roots: a.roots}
		if from, _ := meet(t, impostor, "b", b); from != "" {
			t.Errorf("accepted %s as %s", what, from)
		}
		for _, name := range []wire.NodeID{"a", "x"} {
			if _, content := meet(t, b, name, impostor); content {
				t.Errorf("dialled %s and took %s", name, what)
			}
		}
	}
}

func TestMakeKeepsWhatExistsAndLoadChecksIt(t *testing.T) {
	c := cluster("kestrel", t.TempDir(), "a", "b")
	if made := must(Make(c, false)); len(made) != 0 {
		t.Error("made again:", made)
	}
	if made := must(Make(c, true)); len(made) != 2 {
		t.Error("renewed:", made)
	}
	if leaf := must(Load(c, "a")).own.Leaf; leaf.VerifyHostname("a.example") != nil || leaf.VerifyHostname("10.0.0.1") != nil || leaf.VerifyHostname("b.example") == nil {
		t.Error(leaf.DNSNames, leaf.IPAddresses)
	}
	a, b := nodePair(c, "a"), nodePair(c, "b")
	if mode := must(os.Stat(a.key)).Mode(); mode.Perm() != 0o600 {
		t.Error("a key has mode", mode)
	}
	_, _ = os.Rename(a.key, b.key), os.Rename(a.certificate, b.certificate)
	if _, err := Load(c, "b"); err == nil || !strings.Contains(err.Error(), "that of a, not b") {
		t.Error(err)
	}
}

func TestASecretDependsOnlyOnThePrivateKey(t *testing.T) {
	c := cluster("kestrel", t.TempDir(), "a")
	secret := string(must(Load(c, "a")).Secret())
	if secret != string(must(Load(c, "a")).Secret()) {
		t.Error("one key gives two secrets")
	}
	if secret == string(must(Load(cluster("kestrel", t.TempDir(), "a"), "a")).Secret()) {
		t.Error("two keys give one secret")
	}
}
