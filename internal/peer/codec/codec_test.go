package codec

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strconv"
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func bodies() []wire.Body {
	return []wire.Body{
		&wire.Report{}, &wire.Survey{}, &wire.Renew{}, &wire.Grant{}, &wire.Promise{}, &wire.Append{},
		&wire.Rewind{}, &wire.Submit{}, &wire.Echo{}, &wire.Sounding{}, &wire.Segment{}, &wire.Query{}, &wire.Answer{}, &wire.Traffic{},
		&wire.Listing{}, &wire.Proof{}, &wire.Stop{}, &wire.Fetch{}, &wire.Page{}, &wire.Parcel{}, &wire.ParcelHeld{},
		&wire.Notices{},
	}
}

// fill sets everything that v holds at random, and leaves each part zero with
// the given probability.
func fill(v reflect.Value, rng *rand.Rand, zero float64) {
	if rng.Float64() < zero || v.Type() == reflect.TypeFor[*wire.Packing]() { // That is no part of a write's meaning.
		return
	}
	switch kind := v.Kind(); {
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), rng, zero)
		}
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), rng, zero)
	case kind == reflect.Interface:
		fill(v.Elem().Elem(), rng, zero)
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 3, 3))
		for i := range v.Len() {
			fill(v.Index(i), rng, zero)
		}
	case kind == reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), rng, zero)
		}
	case kind == reflect.String:
		v.SetString("\xff" + strconv.Itoa(rng.Int()))
	case kind == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(int64(rng.Uint64() | 1))
	default:
		v.SetUint(rng.Uint64() | 1)
	}
}

// roundTrip checks that values come back whole: first one with every field set,
// then ones with parts left out.
func roundTrip[T any](t *testing.T, blank func() *T, encode func([]byte, *T) []byte, parse func([]byte) (*T, error)) {
	t.Helper()
	rng := rand.New(rand.NewPCG(1, 2))
	for i := range 200 {
		want := blank()
		fill(reflect.ValueOf(want).Elem(), rng, float64(i%4)/5)
		data, kept := bytes.CutPrefix(encode([]byte("before"), want), []byte("before"))
		got, err := parse(data)
		clear(data) // nothing parsed may point into it
		if !kept || err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("prefix kept: %v, error: %v\n got %+v\nwant %+v", kept, err, got, want)
		}
	}
}

func TestEveryFieldSurvives(t *testing.T) {
	for i, body := range bodies() {
		t.Run(reflect.TypeOf(body).Elem().Name(), func(t *testing.T) {
			roundTrip(t, func() *wire.Message { return &wire.Message{Body: bodies()[i]} }, AppendMessage, ParseMessage)
		})
	}
	roundTrip(t, func() *wire.Vote { return &wire.Vote{} }, AppendVote, ParseVote)
	roundTrip(t, func() *wire.Checkpoint { return &wire.Checkpoint{} }, AppendCheckpoint, ParseCheckpoint)
	roundTrip(t, func() *[]wire.Entry { return new([]wire.Entry) },
		func(dst []byte, entries *[]wire.Entry) []byte { return AppendEntries(dst, *entries) },
		func(data []byte) (*[]wire.Entry, error) {
			entries, err := ParseEntries(data)
			return &entries, err
		})
}

// Reflection cannot list the types of a package, so this reads its source.
func TestEveryBodyIsListed(t *testing.T) {
	files, _ := filepath.Glob("../../protocol/wire/*.go")
	declared := 0
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		declared += len(regexp.MustCompile(`(?m)^func \(.*\) Lane\(\)`).FindAll(source, -1))
	}
	if declared != len(bodies()) {
		t.Fatalf("package wire declares %d bodies, and these tests know %d", declared, len(bodies()))
	}
}

func TestMessageNeedsBody(t *testing.T) {
	for _, data := range []string{"", "\x1a\x01a", "\xfa\x07\x00"} { // nothing; only To; an unknown field
		if m, err := ParseMessage([]byte(data)); err == nil {
			t.Errorf("%q parsed as %+v", data, m)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, body := range bodies() {
		m := &wire.Message{Body: body}
		fill(reflect.ValueOf(m).Elem(), rand.New(rand.NewPCG(3, 4)), 0)
		f.Add(AppendMessage(nil, m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		checkStable(t, data, AppendMessage, ParseMessage)
		checkStable(t, data, AppendEntries, ParseEntries)
		checkStable(t, data, AppendCheckpoint, ParseCheckpoint)
		checkStable(t, data, AppendVote, ParseVote)
	})
}

// checkStable checks that whatever parses can be passed on unchanged.
func checkStable[T any](t *testing.T, data []byte, encode func([]byte, T) []byte, parse func([]byte) (T, error)) {
	first, err := parse(data)
	if err != nil {
		return
	}
	if second, err := parse(encode(nil, first)); err != nil || !reflect.DeepEqual(first, second) {
		t.Fatalf("%+v came back as %+v, %v", first, second, err)
	}
}

func BenchmarkEntries(b *testing.B) {
	entries := make([]wire.Entry, 100)
	for i := range entries {
		entries[i] = wire.Entry{
			Slot: wire.Slot(1e9 + i), Ballot: wire.Ballot{Round: 3, Owner: 1 << 60},
			Write: wire.Write{Origin: 1 << 61, Seq: uint64(1e6 + i), Command: make([]byte, 120)},
		}
	}
	data := AppendEntries(nil, entries)
	b.Run("append100", func(b *testing.B) {
		for b.Loop() {
			data = AppendEntries(data[:0], entries)
		}
		b.ReportMetric(float64(len(data)), "bytes")
	})
	b.Run("parse100", func(b *testing.B) {
		for b.Loop() {
			if _, err := ParseEntries(data); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func TestAStreamRepeatsNoDebts(t *testing.T) {
	a, b, b2 := wire.Peer{Node: "a", Incarnation: 1}, wire.Peer{Node: "b", Incarnation: 1}, wire.Peer{Node: "b", Incarnation: 2}
	var out, in Stream
	for i, step := range []struct {
		owes  []wire.Peer
		brief bool
	}{
		{nil, false}, {[]wire.Peer{a, b}, false}, {[]wire.Peer{a, b}, true}, {nil, false}, {[]wire.Peer{a, b}, true},
		{[]wire.Peer{a, b2}, false}, {[]wire.Peer{a}, false}, {[]wire.Peer{a}, true}, {[]wire.Peer{a, b}, false},
	} {
		m := &wire.Message{Body: &wire.Report{Seq: uint64(i), Owes: step.owes}}
		data := out.Append(nil, m)
		if got, err := in.Parse(data); err != nil || !reflect.DeepEqual(got, m) {
			t.Fatalf("report %d came back as %+v, %v", i, got, err)
		}
		// Out of its stream, a brief report must not pass for one that owes nobody.
		if _, err := ParseMessage(data); (err != nil) != step.brief {
			t.Errorf("report %d by itself: %v", i, err)
		}
	}
}

func TestAStreamRepeatsNoLineage(t *testing.T) {
	one := []wire.Run{{First: 1, Author: 2, Digest: 3}}
	two := []wire.Run{one[0], {First: 4, Author: 5, Digest: 6}}
	var out, in Stream
	for i, step := range []struct {
		lineage []wire.Run
		spelt   bool
	}{{one, true}, {one, false}, {two, true}, {two, false}, {nil, false}, {two, true}} {
		m := &wire.Message{Log: wire.ChosenLog{Through: wire.Slot(i), Lineage: step.lineage}, Body: &wire.Renew{}}
		data := out.Append(nil, m)
		if got, err := in.Parse(data); err != nil || !reflect.DeepEqual(got, m) {
			t.Fatalf("message %d came back as %+v, %v", i, got, err)
		}
		if got, err := ParseMessage(data); err != nil || (got.Log.Lineage != nil) != step.spelt {
			t.Errorf("message %d by itself came back as %+v, %v", i, got, err)
		}
	}
}

func TestAStreamRepeatsNoGatheredReaders(t *testing.T) {
	a, a2 := wire.Peer{Node: "a", Incarnation: 1}, wire.Peer{Node: "a", Incarnation: 2}
	var out, in Stream
	for i, step := range []struct {
		gathered []wire.Peer
		spelt    bool
	}{{[]wire.Peer{a}, true}, {[]wire.Peer{a}, false}, {nil, false}, {[]wire.Peer{a2}, true}, {[]wire.Peer{a2}, false}, {[]wire.Peer{a}, true}} {
		m := &wire.Message{Body: &wire.Report{Owes: []wire.Peer{a}, Gathered: step.gathered, GatheredThrough: wire.Slot(i)}}
		data := out.Append(nil, m)
		if got, err := in.Parse(data); err != nil || !reflect.DeepEqual(got, m) {
			t.Fatalf("report %d came back as %+v, %v", i, got, err)
		}
		forgetful := Stream{owes: []wire.Peer{a}}
		if got, err := forgetful.Parse(data); err != nil || (got.Body.(*wire.Report).Gathered != nil) != step.spelt {
			t.Errorf("report %d by itself came back as %+v, %v", i, got, err)
		}
	}
}
