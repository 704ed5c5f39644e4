package rebuild

import (
	"bytes"
	"io"
	"os"
	"testing"

	"filippo.io/age"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/vault"
)

// addReceipt stores an object again, under a further key.
func (v *oldVault) addReceipt(o vault.Object) {
	var plain bytes.Buffer
	v.check(v.Vault.Read(v.Context(), o, v.Keys, func(content io.Reader) error {
		_, err := plain.ReadFrom(content)
		return err
	}))
	key, err := age.GenerateHybridIdentity()
	v.check(err)
	v.Keys = append(v.Keys, key)
	v.check(v.Vault.Write(v.Context(), o, &plain, int64(plain.Len()), []age.Recipient{key.Recipient()}))
}

func TestACondemnedObjectIsUsedIfItMatchesItsReceipt(t *testing.T) {
	v := newOldVault(t)
	for _, o := range v.catalog.Objects() {
		v.addReceipt(o)
		v.check(v.Vault.Condemn(t.Context(), o, vault.Damaged))
	}
	v.expect(kv.Limit{Position: new(uint64(3))}, "before.perch")
	v.expect(kv.Limit{}, "end.perch")
}

func TestACondemnedObjectThatIsStillDamagedIsPassedOver(t *testing.T) {
	v := newOldVault(t)
	full := v.catalog.Fulls[len(v.catalog.Fulls)-1]
	v.addReceipt(full)
	content, err := os.ReadFile(v.path(full))
	v.check(err)
	content[len(content)-1] ^= 1
	v.check(os.WriteFile(v.path(full), content, 0o600))
	v.check(v.Vault.Condemn(t.Context(), full, vault.Damaged))
	v.expect(kv.Limit{}, "end.perch")
}
