package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// secretFor opens a folder of a format that has no secret. It returns the one that the folder has after the node's key has changed.
func secretFor(t *testing.T, format int, nodeSecret string) wire.Secret {
	fs := vfs.NewMem()
	options := testOptions(fs)
	start(t, options).stop()
	f := folder{fs, testDir}
	must(t, f.claim(identity{format, options.Cluster, options.Node}))
	must(t, fs.Remove(f.path(secretName)))
	options.NodeSecret = []byte(nodeSecret)
	start(t, options).stop()

	options.NodeSecret = []byte("renewed")
	d := start(t, options)
	defer d.stop()
	return d.Boot().Secret
}

func TestCopiesFromAnEarlierReleaseGetOneSecret(t *testing.T) {
	for format := oldestFormat; format < firstFormatWithSecret; format++ {
		secret := secretFor(t, format, "key")
		if !secret.IsInherited() || secret != secretFor(t, format, "key") {
			t.Errorf("two copies of format %d do not know each other", format)
		}
		if secret == secretFor(t, format, "another key") {
			t.Errorf("the secret of format %d can be made without the node's key", format)
		}
	}
}

func TestALaterFolderThatHasLostItsSecretDrawsAnother(t *testing.T) {
	secret := secretFor(t, firstFormatWithSecret, "key")
	if secret.IsInherited() || secret == secretFor(t, firstFormatWithSecret, "key") {
		t.Error("it passes for a folder of an earlier release")
	}
}
