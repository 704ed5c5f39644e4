package redisconn

import (
	"fmt"
	"time"
)

type popState uint8

const (
	fresh      popState = iota
	inLine              // it waits behind others, and has made no attempt
	attempting          // a write may be taking an element
	waiting             // its last attempt has found nothing
	over
)

// A Pop is a blocking pop's series of attempts and waits (R31), at a node, at an edge or in the Go client.
//
//	fresh ──► attempting ◄──► waiting
//	  └──► inLine ──┘
//
// Any of them may lead to over. Only an attempt can say that the keys are empty. So a pop that is in line makes one at
// its deadline, and no wait or null comes while an attempt is in doubt. One that ends in doubt is for package putback.
type Pop struct {
	Deadline time.Time
	state    popState
}

// A Stage is what a pop's host must do next.
type Stage uint8

// The stages.
const (
	Attempt    Stage = iota // and then call Attempted
	Wait                    // for its turn or its deadline, and then call Woken
	End                     // with the last attempt's reply
	EndUntried              // it has made no attempt and may make none, so the keys may have elements
	Refuse                  // it has taken nothing and may not go on, but a null would say that its time-out has passed
)

// IsFresh reports whether Begin is still to come.
func (p *Pop) IsFresh() bool { return p.state == fresh }

// IsInLine reports whether the pop waits, and has made no attempt.
func (p *Pop) IsInLine() bool { return p.state == inLine }

// IsWaiting reports whether Woken comes next.
func (p *Pop) IsWaiting() bool { return p.state == inLine || p.state == waiting }

// IsDue reports whether the pop's time-out has passed.
func (p *Pop) IsDue(now time.Time) bool { return !now.Before(p.Deadline) }

// Begin sends a new pop behind those that already wait for its keys, if the host knows of any.
func (p *Pop) Begin(goesBehindOthers bool) Stage {
	p.assert(p.state == fresh)
	if goesBehindOthers {
		return p.enter(inLine, Wait)
	}
	return p.enter(attempting, Attempt)
}

// Attempted follows an attempt. It has found nothing only if its reply was null, and not if it has failed.
func (p *Pop) Attempted(now time.Time, foundNothing bool) Stage {
	p.assert(p.state == attempting)
	if !foundNothing || p.IsDue(now) {
		return p.enter(over, End)
	}
	return p.enter(waiting, Wait)
}

// Woken follows a wait, however that has ended. The host forbids an attempt whose element its client might not get.
func (p *Pop) Woken(now time.Time, isCalled, mayAttempt bool) Stage {
	p.assert(p.IsWaiting())
	switch {
	case mayAttempt && (isCalled || p.state == inLine && p.IsDue(now)):
		return p.enter(attempting, Attempt)
	case !p.IsDue(now):
		return p.enter(over, Refuse)
	case p.state == inLine:
		return p.enter(over, EndUntried)
	}
	return p.enter(over, End)
}

func (p *Pop) enter(state popState, next Stage) Stage {
	p.state = state
	return next
}

func (p *Pop) assert(holds bool) {
	if !holds {
		panic(fmt.Sprint("redisconn: a pop has met an event that cannot come in state ", p.state))
	}
}
