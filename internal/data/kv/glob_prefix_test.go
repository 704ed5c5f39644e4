package kv

import "testing"

func TestAPatternsPrefixHasItsEscapedBytes(t *testing.T) {
	for pattern, want := range map[string]string{`ban:*`: `ban:`, `\[eu\]:?`: `[eu]:`, `a\\*`: `a\`, `a\*b[cd]`: `a*b`, `a\`: `a`, `plain`: `plain`} {
		if got := glob(pattern).prefix(); string(got) != want {
			t.Errorf("%s has the prefix %s", pattern, got)
		}
	}
}
