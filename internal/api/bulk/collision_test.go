package bulk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/zeebo/xxh3"
)

// twins returns two values with the same XXH3 under a seed. Their first word makes it multiply the second by zero.
func twins(t *testing.T, seed uint64) (a, b string) {
	const firstSecretWord = 0xbe4ba423396cfeb8
	start := string(binary.LittleEndian.AppendUint64(nil, firstSecretWord+seed))
	a, b = start+"approved, and that is it", start+"rejected, and that is it"
	if xxh3.HashStringSeed(a, seed) != xxh3.HashStringSeed(b, seed) {
		t.Fatal("the values do not collide")
	}
	return a, b
}

func TestACraftedInputDoesNotPassForTheOneThatWasLoaded(t *testing.T) {
	loaded, crafted := twins(t, xxh3.HashString("order"))
	var rest strings.Builder
	for i := range 1000 {
		fmt.Fprintf(&rest, "key%d\tvalue\n", i)
	}
	input := func(value string) io.Reader { return strings.NewReader("order\t" + value + "\n" + rest.String()) }
	_, c := connect(t)
	placeFile := filepath.Join(t.TempDir(), "place")
	run := func(input io.Reader) error {
		_, _, err := (&Import{Link: Over(c), Input: input, PlaceFile: placeFile, Progress: func(int64) {}}).Run(t.Context())
		return err
	}
	broken := errors.New("broken pipe")
	if err := run(io.MultiReader(input(loaded), iotest.ErrReader(broken))); !errors.Is(err, broken) {
		t.Fatalf("a broken input gave %v", err)
	}
	if err := run(input(crafted)); err == nil || !strings.Contains(err.Error(), "not those that were loaded") {
		t.Errorf("the crafted input gave %v", err)
	}
}

func TestCraftedValuesDoNotHideARepeatedKey(t *testing.T) {
	a, b := twins(t, 0)
	open := func() *records { return Layout{}.open(strings.NewReader("order\t" + a + "\norder\t" + b + "\n")) }
	r := newRepeats()
	err := open().each(func(rec *record) error {
		r.add(rec)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := r.find(open); err == nil || !strings.Contains(err.Error(), "another value") {
		t.Errorf("the check gave %v", err)
	}
}
