package removal

import "testing"

func TestARemovedNodeCanNeitherClearItselfNorShutOutTheRest(t *testing.T) {
	lie := []string{"a", "b", "c"}
	for _, test := range []struct {
		said    Testimony
		nodes   int
		shunned string
	}{
		{Testimony{"a": nil, "b": nil}, 4, ""},
		{Testimony{"a": {"x"}, "b": nil, "c": nil, "x": nil}, 4, "x"},
		{Testimony{"a": {"x"}, "b": {"x"}, "x": lie}, 4, "x"},
		{Testimony{"a": {"x"}, "x": lie}, 4, "abcx"},
		{Testimony{"a": {"x"}, "x": {"a"}}, 2, "ax"},
	} {
		got := ""
		for _, name := range []string{"a", "b", "c", "x"} {
			if test.said.Accuser(name, test.nodes) != "" {
				got += name
			}
		}
		if got != test.shunned {
			t.Errorf("%v: got %q, want %q", test.said, got, test.shunned)
		}
	}
}
