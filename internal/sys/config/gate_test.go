package config

import (
	"errors"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/protocol/roster"
)

func TestAFileGivesNoVoterAShare(t *testing.T) {
	roster.ShutGate(t)
	_, err := Parse([]byte(strings.Replace(sample, `8401"`, "8401\"\nshare = \"1/2\"", 1)))
	if !errors.Is(err, roster.ErrVotersAreWhole) {
		t.Errorf("got %v", err)
	}
}
