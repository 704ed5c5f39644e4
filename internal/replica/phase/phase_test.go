package phase

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestWhatEachPhaseMayDo(t *testing.T) {
	isFrozen := false
	s := New(func() bool { return isFrozen })
	for i, step := range []struct {
		do   func()
		want Phase
		may  string // follow, propose, vote, grant, answer
	}{
		{func() {}, Empty, ""},
		{s.NoteData, Joining, "fa"},
		{func() { s.NoteSaved(9) }, Joining, "fa"},
		{func() { s.NoteJoinChosen(10) }, CatchingUp, "fpa"},
		{func() { s.NoteSaved(9) }, CatchingUp, "fpa"},
		{func() { s.NoteSaved(10) }, Joined, "fpvga"},
		{s.NoteData, Joined, "fpvga"},
		{func() { isFrozen = true }, Frozen, "a"},
		{func() { isFrozen = false }, Joined, "fpvga"},
		{func() { s.Stop(&wire.Stop{}) }, Stopped, "g"},
		{func() { isFrozen = true }, Stopped, ""},
	} {
		step.do()
		may := ""
		for j, allowed := range []bool{s.MayFollow(), s.MayPropose(), s.MayVote(), s.MayGrant(), s.MayAnswer()} {
			if allowed {
				may += "fpvga"[j : j+1]
			}
		}
		if s.Current() != step.want || may != step.may {
			t.Errorf("after step %d it is in phase %d and may %q, want %d and %q", i, s.Current(), may, step.want, step.may)
		}
	}
}

func TestAStepOutOfOrderPanics(t *testing.T) {
	for name, steps := range map[string]func(s *State){
		"a join without data": func(s *State) { s.NoteJoinChosen(1) },
		"a second join":       func(s *State) { s.NoteData(); s.NoteJoinChosen(1); s.NoteJoinChosen(2) },
		"joining while frozen": func(s *State) {
			s.NoteData()
			s.NoteJoinChosen(1)
			s.NoteSaved(1)
		},
		"a second stop": func(s *State) { s.Stop(&wire.Stop{}); s.Stop(&wire.Stop{}) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("it was allowed")
				}
			}()
			s := New(func() bool { return true })
			steps(&s)
		})
	}
}
