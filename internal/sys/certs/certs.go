// Package certs makes and uses a cluster's certificates. They lie in one folder:
//
//	ca.crt          the cluster's authority, which every node and client needs
//	ca.key          its key, which only `perch certs` needs
//	node-NAME.crt   a node's certificate, for all of its ports
//	node-NAME.key   its key
//
// Clients know a node by the host that they dialled, as usual. Peers know it by
// the URI perch://CLUSTER/NAME alone, so a node may move or stand behind a proxy,
// and an authority that also signs for others lets none of them in.
package certs

import (
	"cmp"
	"context"
	"crypto"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/lobby"
)

const (
	authorityName = "ca"
	scheme        = "perch"
)

// pair names the two files of a certificate and its key.
type pair struct{ certificate, key string }

func pairOf(c *config.Cluster, name string) pair {
	return pair{filepath.Join(c.Certs, name+".crt"), filepath.Join(c.Certs, name+".key")}
}

func nodePair(c *config.Cluster, node string) pair { return pairOf(c, "node-"+node) }

func identity(cluster, node string) *url.URL {
	return &url.URL{Scheme: scheme, Host: cluster, Path: "/" + node}
}

// ForClient returns what a client needs to trust the cluster's nodes, or nil if
// the cluster does without TLS.
func ForClient(c *config.Cluster) (*tls.Config, error) {
	if c.Certs == "" {
		return nil, nil
	}
	return Trust(pairOf(c, authorityName).certificate)
}

// Trust is ForClient for a client that has only the authority's certificate.
func Trust(path string) (*tls.Config, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the cluster's authority (make it with perch certs, or copy it here): %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return trusting(roots), nil
}

func trusting(roots *x509.CertPool) *tls.Config {
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}
}

// A Node is one node's credentials. It implements transport.Security.
type Node struct {
	cluster string
	own     tls.Certificate
	roots   *x509.CertPool
	expires time.Time
	secret  []byte

	renewed atomic.Pointer[Node] // nil until Renew
}

// Load returns a node's credentials, or nil if the cluster does without TLS. It
// refuses any that its peers, or all clients, would.
func Load(c *config.Cluster, name string) (*Node, error) {
	client, err := ForClient(c)
	if client == nil {
		return nil, err
	}
	n, files := &Node{cluster: c.Name, roots: client.RootCAs}, nodePair(c, name)
	if n.own, err = tls.LoadX509KeyPair(files.certificate, files.key); err != nil {
		return nil, fmt.Errorf("cannot read the certificate of %s (make it with perch certs, and copy it here): %w", name, err)
	}
	var chain []*x509.Certificate
	for _, der := range n.own.Certificate {
		certificate, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", files.certificate, err)
		}
		chain = append(chain, certificate)
	}
	if err := n.expect(chain, wire.NodeID(name)); err != nil {
		return nil, fmt.Errorf("%s: %w; make a new one with perch certs --renew", files.certificate, err)
	}
	chains, err := n.verify(chain, x509.ExtKeyUsageServerAuth)
	if err != nil {
		return nil, fmt.Errorf("%s needs server usage too, or no client accepts it: %w", files.certificate, err)
	}
	n.expires = slices.MinFunc(chains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	if n.secret, err = deriveSecret(n.own.PrivateKey); err != nil {
		return nil, fmt.Errorf("%s: %w", files.key, err)
	}
	return n, nil
}

// deriveSecret must never change, or the copies of a folder would differ by the release that first opened them.
func deriveSecret(key crypto.PrivateKey) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, der, nil, "perch folder secret", sha256.Size)
}

// Secret returns random bytes that depend only on the node's private key, and say nothing of it.
func (n *Node) Secret() []byte { return n.secret }

// CheckSuccessor refuses credentials that would fail the clients of an address which the present ones serve.
func (n *Node) CheckSuccessor(next *Node, self config.Node) error {
	for _, address := range []string{self.Client, self.Admin, self.Replica, self.Sentinel} {
		host, _, _ := net.SplitHostPort(address) // An absent address has no host, which no certificate is for.
		if n.current().own.Leaf.VerifyHostname(host) == nil && next.own.Leaf.VerifyHostname(host) != nil {
			return fmt.Errorf("the new certificate lacks the host %s, at which this node serves until it restarts", host)
		}
	}
	return nil
}

// Renew has later handshakes use other credentials. Open connections stay: see Trusts.
func (n *Node) Renew(next *Node) { n.renewed.Store(next) }

// Trusts returns nil if a handshake would accept a peer's chain now.
func (n *Node) Trusts(chain []*x509.Certificate) error {
	_, err := n.identify(chain)
	return err
}

func (n *Node) current() *Node { return cmp.Or(n.renewed.Load(), n) }

// Expires says when the node's certificate does, or one that vouches for it.
func (n *Node) Expires() time.Time { return n.current().expires }

// AsClient is ForClient for the node itself.
func (n *Node) AsClient() *tls.Config { return trusting(n.current().roots) }

// Secure puts TLS on any port but the peers'.
func (n *Node) Secure(l net.Listener) net.Listener {
	own := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &n.current().own, nil }
	return tls.NewListener(l, &tls.Config{GetCertificate: own, MinVersion: tls.VersionTLS12, GetConfigForClient: noteHello})
}

// noteHello tells a port's lobby that a caller has got this far. It keeps the configuration.
func noteHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	lobby.Greeted(hello.Context())
	return nil, nil
}

// Client secures a connection that must lead to the given node. If it leads to another node of this
// cluster, that is an error too, but it comes with the connection, so that the dialler can say who it is.
func (n *Node) Client(ctx context.Context, conn net.Conn, to wire.NodeID) (net.Conn, error) {
	var reached wire.NodeID
	secured := tls.Client(conn, n.peerConfig(func(s tls.ConnectionState) (err error) {
		reached, err = n.identify(s.PeerCertificates)
		return err
	}))
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	return secured, checkName(reached, to)
}

// Server secures an accepted connection, and says which node dialled it.
func (n *Node) Server(ctx context.Context, conn net.Conn) (_ net.Conn, from wire.NodeID, _ error) {
	secured := tls.Server(conn, n.peerConfig(func(s tls.ConnectionState) (err error) {
		from, err = n.identify(s.PeerCertificates)
		return err
	}))
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, "", fmt.Errorf("it did not prove to be a node of cluster %s: %w", n.cluster, err)
	}
	return secured, from, nil
}

func (n *Node) peerConfig(verify func(tls.ConnectionState) error) *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{n.current().own}, MinVersion: tls.VersionTLS13,
		// The usual check is of a host name. This one takes its place at both ends.
		InsecureSkipVerify: true, ClientAuth: tls.RequireAnyClientCert, VerifyConnection: verify,
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true, GetConfigForClient: noteHello,
	}
}

func (n *Node) expect(chain []*x509.Certificate, want wire.NodeID) error {
	got, err := n.identify(chain)
	if err != nil {
		return err
	}
	return checkName(got, want)
}

func checkName(got, want wire.NodeID) error {
	if got != want {
		return fmt.Errorf("the certificate is that of %s, not %s", got, want)
	}
	return nil
}

func (n *Node) verify(chain []*x509.Certificate, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	if len(chain) == 0 {
		return nil, errors.New("there is no certificate")
	}
	options := x509.VerifyOptions{Roots: n.current().roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	return chain[0].Verify(options)
}

// identify returns the node of this cluster that a chain vouches for.
func (n *Node) identify(chain []*x509.Certificate) (wire.NodeID, error) {
	if _, err := n.verify(chain, x509.ExtKeyUsageClientAuth); err != nil {
		return "", err
	}
	for _, uri := range chain[0].URIs {
		if name := strings.TrimPrefix(uri.Path, "/"); name != "" && uri.String() == identity(n.cluster, name).String() {
			return wire.NodeID(name), nil
		}
	}
	return "", fmt.Errorf("the certificate is not of cluster %s: it lacks the URI %s", n.cluster, identity(n.cluster, "NAME"))
}
