package admin

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/kv"
)

func TestOversizedOrdersAreRefused(t *testing.T) {
	long := strings.Repeat("x", kv.MaxKeySize+1)
	for v, o := range map[verb]order{
		verbPin:    {Prefix: []byte(long), Responders: []string{"*"}},
		verbUnpin:  {Prefix: []byte(long)},
		verbStrict: {Prefix: []byte(long)},
		verbAdd:    {Member: Member{Name: "a", Region: "r", Address: long + ":7401"}},
	} {
		if _, err := o.operation(v, fakeNode{}); err == nil || !strings.Contains(err.Error(), "at most") {
			t.Errorf("%s: got %v, want a refusal", v, err)
		}
	}
}
