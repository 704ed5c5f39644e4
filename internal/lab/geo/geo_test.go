package geo

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestRoundTrips(t *testing.T) {
	own := filepath.Join(t.TempDir(), "own.toml")
	text := "regions = ['a', 'b', 'c']\ndefault_round_trip_ms = 9\nround_trip_ms.b.a = 0.5"
	if err := os.WriteFile(own, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, tc := range []struct {
		name, a, b string
		want       time.Duration
	}{
		{"kestrel", "apn", "sae", 260 * time.Millisecond},
		{"rough", "apn", "sae", 260 * time.Millisecond},
		{"wide", "aps", "syd", 95 * time.Millisecond},
		{"far", "use", "usw", 300 * time.Millisecond},
		{"far", "use", "use", 0},
		{"local", "use", "apn", 0},
		{own, "a", "b", 500 * time.Microsecond},
		{own, "a", "c", 9 * time.Millisecond},
	} {
		g, err := Load(tc.name)
		if err != nil {
			t.Fatal(err)
		}
		if there, back := g.RoundTrip(tc.a, tc.b), g.RoundTrip(tc.b, tc.a); there != tc.want || back != tc.want {
			t.Errorf("%+v: got %v and %v", tc, there, back)
		}
	}
}

func TestErrorsSayWhatToDo(t *testing.T) {
	const two = "regions = ['a', 'b']\n"
	for text, want := range map[string]string{
		"":                             "no region",
		"regions = ['a', 'a']":         "twice",
		two:                            "round_trip_ms.a.b is missing",
		two + "jiter_ms = 1":           `line 2: unknown field "jiter_ms"`,
		two + "loss = 1":               "0.001 for 0.1%",
		two + "late = 0.1":             "give both",
		two + "round_trip_ms.a.c = 1":  "out of a, b",
		two + "round_trip_ms.a.b = -1": "from 0 to",
		two + "round_trip_ms = {a.b = 1, b.a = 2}": "both directions",
	} {
		if _, err := parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestUnequalWays(t *testing.T) {
	const file = "regions = ['a', 'b']\ndefault_round_trip_ms = 65\n[one_way_ms]\n"
	g, err := parse([]byte(file + "b = { a = 40 }"))
	if err != nil {
		t.Fatal(err)
	}
	if there, back := g.OneWay("b", "a"), g.OneWay("a", "b"); there != 40*time.Millisecond || back != 25*time.Millisecond {
		t.Errorf("the ways take %v and %v, want 40 and 25 ms", there, back)
	}
	if _, err := parse([]byte(file + "b = { a = 70 }")); err == nil || !strings.Contains(err.Error(), "one_way_ms.b.a: 70ms is longer") {
		t.Errorf("a way that is longer than its round trip: %v", err)
	}
}

func TestARandomGeographyDependsOnlyOnItsNumber(t *testing.T) {
	g, err := Load("random-7")
	if err != nil || !reflect.DeepEqual(g, Random(7)) || reflect.DeepEqual(g.ways, Random(8).ways) {
		t.Fatalf("random-7 is %v, %v", g, err)
	}
	unequal := 0
	for w, there := range g.ways {
		if there <= 0 || there > 200*time.Millisecond {
			t.Errorf("%v takes %v", w, there)
		}
		if there > g.OneWay(w.to, w.from) {
			unequal++
		}
	}
	if len(g.ways) != 20 || unequal < 5 {
		t.Errorf("%d ways, and %d links whose two are unequal", len(g.ways), unequal)
	}
}
