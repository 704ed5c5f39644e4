package contacts

import (
	"reflect"
	"slices"
	"testing"
)

var cluster = Parse("7,a1/a/a1:1,a2/a/a2:1,b1/b/b1:1,b2/b/b2:1,c1/c/")

func TestAListSurvivesItsText(t *testing.T) {
	if got := Parse(cluster.String() + ",junk"); len(got.Members) != 5 || !reflect.DeepEqual(got, cluster) {
		t.Errorf("got %v", got)
	}
}

func TestOnlyAListThatIsNoOlderCounts(t *testing.T) {
	for told, want := range map[string]string{
		"6,a1/a/old:1":         cluster.String(),
		"0":                    cluster.String(),
		"8,a1/a/,a2/a/moved:1": "8,a1/a/a1:1,a2/a/moved:1",
	} {
		if got := cluster.Update(Parse(told)).String(); got != want {
			t.Errorf("after %s it knows %s", told, got)
		}
	}
}

func TestNoAddressIsFollowedThroughATunnel(t *testing.T) {
	mixed := Parse("1,a/a/127.0.0.1:1,b/b/10.0.0.1:1")
	for teller, want := range map[string]string{"localhost:9": "127.0.0.1:1", "example.net:9": "10.0.0.1:1"} {
		if got := mixed.AsSeenFrom(teller).Addresses(); !slices.Equal(got, []string{want}) {
			t.Errorf("by way of %s: %v", teller, got)
		}
	}
}

func TestWhichMembersAreWanted(t *testing.T) {
	wanted := func(contacts ...Contact) []string {
		return slices.Sorted(slices.Values(cluster.Wanted(Client{Region: "a", Contacts: contacts})))
	}
	first := wanted()[2]
	for name, test := range map[string]struct{ got, want []string }{
		"its region, and one of each other": {wanted(Contact{Address: first, State: Well}), []string{"a1:1", "a2:1", first}},
		"a spare beside one that ails":      {wanted(Contact{Address: first, State: Ailing}), []string{"a1:1", "a2:1", "b1:1", "b2:1"}},
		"none that a seed leads to":         {wanted(Contact{"alias:1", true, "a1", Ailing}, Contact{"alias:2", true, "b2", Well}), []string{"a2:1"}},
		"the node of a seed that is down":   {wanted(Contact{"alias:1", true, "a1", Down}), []string{"a1:1", "a2:1", first}},
		"no other region":                   {cluster.Wanted(Client{Region: "c", StaysInside: true}), nil},
	} {
		if !slices.Equal(test.got, test.want) {
			t.Errorf("%s: %v", name, test.got)
		}
	}
}
