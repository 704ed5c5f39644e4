package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/protocol/share"
)

func TestAShortageSaysWhatToStartAndWhatToAdd(t *testing.T) {
	// A node with a star is down.
	for layout, want := range map[string]string{
		"all all*":                    "",
		"all 1/2 2/2":                 "",
		"all all none":                "",
		"1/2 1/2 3/4 4/4 2/2":         "",
		"all 1/2 1/2* 2/2":            "",
		"all 1/2* 2/2 none*":          "only one running copy of some keys, so a failure would send their reads to another region: have n1 running and caught up",
		"all 1/3 3/3":                 `region: add a reader there for each of the shares ["2/3"]`,
		"all none":                    `["all"]`,
		"1/2":                         `no running copy of some keys, so their reads go to another region: add a reader there for each of the shares ["1/2" "2/2" "2/2"]`,
		"all 1/2 3/4":                 `["4/4"]`,
		"all* 1/3 1/2":                `have n0 running and caught up, and add a reader there for each of the shares ["2/2"]`,
		"1/2 1/2 2/2 4/6 5/6 6/6 6/6": "",
	} {
		members := []Member{{Name: "elsewhere", Region: "use"}}
		for i, text := range strings.Fields(layout) {
			part, _ := share.Parse(strings.TrimSuffix(text, "*"))
			members = append(members, Member{Name: fmt.Sprint("n", i), Region: "euw", Address: text, Share: part})
		}
		got := coverageOf("euw", members, func(m Member) bool { return !strings.HasSuffix(m.Address, "*") }).shortage()
		if !strings.HasSuffix(got, want) || want == "" && got != "" {
			t.Errorf("%s: got %q, want it to end in %q", layout, got, want)
		}
	}
}
