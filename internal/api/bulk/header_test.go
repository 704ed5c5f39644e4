package bulk

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestAFirstRowThatCouldBeAHeaderIsRefused(t *testing.T) {
	const bans, names = "\nban:1,cheating\nban:2,spam\n", "\nalice,cheating\nbob,spam\n"
	for _, text := range []string{
		"Column1,Column2" + bans, "Column1,Column2" + names, "Column1,Column2\nuser1,a\nuser2,b\n", "Column 1,Column 2\nban:1,x\n",
		"player-id,reason" + bans, "player-id,reason\nban:1,x\n", "player,reason" + names, "playerId,banReason" + names,
		"V1,V2" + bans, "0,1" + bans, "_c0,_c1" + bans, "Unnamed: 0,reason" + bans, "#id,why?" + bans, "user.id,Score (%)" + bans,
		"Spieler-Nr.,Grund der Sperre" + bans, "Spieler,Grund" + names, "玩家,原因" + names, "steamid64,note\n7656119,a\n7656120,b\n",
		"gamer,elo\nalice,1200\nbob,1300.5\n", "sha1,path\nuser1,a\nuser2,b\n", "mail,grund\na@b.de,x\nc@d.de,y\n",
	} {
		for _, got := range []string{read(asCSV, text), read(asTabs, strings.ReplaceAll(text, ",", "\t"))} {
			if !strings.HasPrefix(got, "line 1: ") || !strings.Contains(got, "--header") {
				t.Errorf("%q: got %q", text, got)
			}
		}
	}
}

func TestAFirstRowLikeTheOthersIsData(t *testing.T) {
	for _, text := range []string{
		"key1,value1\n", "key1,value1\nkey2,value2\nkey3,value3\n", "v1,v2\nv2,v3\nv3,v4\n", "alice,cheating\nbob,spam\ncarol,spam\n",
		"ban:1,cheating\nmotd,hello\nname,Ada\n", "0,1\n1,1\n2,2\n", "a3f9c2,x\n77b0de,y\nffe012,z\n", "john_doe,banned\nalice,banned\nbob,warned\n",
		"user_a,value_a\nuser_b,value_b\nuser_c,value_c\n", "a,b\nk:1,v\n", "alice,10\nbob_b,20\ncarol_c,30\n",
	} {
		if got := read(asCSV, text); strings.Count(got, "[") != strings.Count(text, "\n") {
			t.Errorf("%q: got %q", text, got)
		}
	}
}

func TestAHeaderThatPutsTheKeySecondIsNeverIgnored(t *testing.T) {
	for _, labels := range []string{
		"key,value", "Key,Reason", "KEY,grund", "spieler,Value", "k,v", "redis_key,data", "player_id,reason", "playerId,banReason", "userid,name",
		"player,reason", "ID,Score (%)", "key_name,key_value", "keys,values", "uuid,wert", "E-Mail,grund",
	} {
		key, value, _ := strings.Cut(labels, ",")
		for _, c := range []Check{asCSV, asTabs, {Layout: asCSV.Layout, Literal: true}} {
			c.Header = true
			file := func(first, second, rows string) string {
				return read(c, strings.NewReplacer(",", map[Format]string{CSV: ",", Tabs: "\t"}[c.Format]).Replace(first+","+second+"\n"+rows))
			}
			if got := file(key, value, "ban:1,spam\n"); got != "[ban:1=spam]" {
				t.Errorf("%s: got %s", labels, got)
			}
			if got := file(value, key, "spam,ban:1\n"); !strings.HasPrefix(got, "line 1: ") || !strings.Contains(got, "swap the columns") {
				t.Errorf("%s, swapped: got %s", labels, got)
			}
		}
	}
	for _, header := range []string{"grund,key", "value,spieler", "spieler,value"} {
		if got := read(asCSV, header+"\nspam,alice\ncheating,bob\n"); !strings.Contains(got, "--header") {
			t.Errorf("%s without --header: got %s", header, got)
		}
	}
}

func TestAHeaderOfUnknownWordsIsNoKey(t *testing.T) {
	knownbug.Shows(t, "import-loads-a-header-like-its-rows", "it has loaded", func(t *testing.T) {
		if got := read(asCSV, "spieler,grund\nalice,cheating\nbob,spam\n"); strings.HasPrefix(got, "[") {
			t.Errorf("it has loaded %s", got)
		}
	})
}
