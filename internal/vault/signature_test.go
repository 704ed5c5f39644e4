package vault

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"

	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newSigner returns a node of a new authority.
func newSigner(t *testing.T) (Signer, Verifier) {
	cluster := &config.Cluster{Name: "test", Certs: t.TempDir(), Nodes: []config.Node{{Name: "a"}}}
	_, err := certs.Make(cluster, false)
	check(t, err)
	node, err := certs.Load(cluster, "a")
	check(t, err)
	return node, certs.Authorities{Roots: node.AsClient().RootCAs}
}

// A copyist gives every message the signature of its first.
type copyist struct {
	Signer
	signature, chain []byte
}

func (c *copyist) Sign(message []byte) (_, _ []byte, err error) {
	if c.signature == nil {
		c.signature, c.chain, err = c.Signer.Sign(message)
	}
	return c.signature, c.chain, err
}

func TestOnlyANodesOwnObjectIsRead(t *testing.T) {
	var node Signer
	var authority Verifier
	synctest.Test(t, func(t *testing.T) { node, authority = newSigner(t) }) // in the year 2000, so both have expired
	stranger, _ := newSigner(t)
	key, err := age.GenerateHybridIdentity()
	check(t, err)
	second, err := age.GenerateHybridIdentity()
	check(t, err)
	dir := t.TempDir()
	v, err := Open(dir)
	check(t, err)
	o := Object{Timeline: Timeline{Cluster: 1}, IsFull: true, Last: 9, Time: time.UnixMilli(1e12)}
	write := func(signer Signer, content string) {
		writer := Vault{Bucket: v.Bucket, Signer: signer}
		check(t, writer.Write(t.Context(), o, strings.NewReader(content), 0, []age.Recipient{second.Recipient(), key.Recipient()}))
	}
	read := func(o Object, verifier Verifier) (string, error) {
		var content bytes.Buffer
		err := Vault{Bucket: v.Bucket, Verifier: verifier}.Read(t.Context(), o, []age.Identity{key}, func(r io.Reader) error {
			_, err := content.ReadFrom(r)
			return err
		})
		return content.String(), err
	}
	expectRefusal := func(what string, o Object) {
		if content, err := read(o, authority); content != "" || !errors.Is(err, ErrNotSigned) {
			t.Errorf("%s gave %q and %v", what, content, err)
		}
	}

	copied := &copyist{Signer: node}
	write(copied, "true")
	for _, verifier := range []Verifier{authority, nil} {
		if content, err := read(o, verifier); content != "true" || err != nil {
			t.Errorf("the node's object gave %q and %v", content, err)
		}
	}
	renamed := o
	renamed.Time = o.Time.Add(time.Hour)
	check(t, os.Rename(filepath.Join(dir, o.Name()), filepath.Join(dir, renamed.Name())))
	expectRefusal("a renamed object", renamed)
	for what, signer := range map[string]Signer{"no signature": nil, "another authority": stranger, "a copied signature": copied} {
		write(signer, "forged")
		expectRefusal(what, o)
	}
}
