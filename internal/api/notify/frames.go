package notify

import (
	"errors"
	"strconv"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
)

// An edge has a connection to some node for each application that listens. On that it calls the node's Listener:
//
//	CLIENT LISTEN ADD kind name…
//	CLIENT LISTEN REMOVE kind name…
//	CLIENT LISTEN CATCHUP 0
//	CLIENT LISTEN WRITER number
//	CLIENT LISTEN START 0
//	CLIENT LISTEN RESUME position
//
// The listener is paused until START or RESUME. The node sends nothing but the listener's pushes, with an Ack or a
// Refusal for each request. Each is a frame, which is spelled as a command, and lacks the last two words if it has no body:
//
//	type kind position pattern name payload
//
// The application's writes may go to any node. Under NOLOOP each has "NOLOOP number" just before its name.

// NoLoop is the first of those words.
const NoLoop = "NOLOOP"

// The requests.
const (
	RequestAdd     = "ADD"
	RequestRemove  = "REMOVE"
	RequestCatchUp = "CATCHUP"
	RequestWriter  = "WRITER"
	RequestStart   = "START"
	RequestResume  = "RESUME"
)

const (
	frameWords         = 4
	frameWordsWithBody = 6
)

var errBadFrame = errors.New("malformed frame")

// AppendRequest spells a request. The number is its kind or its position.
func AppendRequest(dst []byte, request string, number uint64, names [][]byte) []byte {
	dst = resp.AppendArray(dst, 4+len(names))
	for _, word := range []string{"CLIENT", "LISTEN", request, strconv.FormatUint(number, 10)} {
		dst = resp.AppendBulk(dst, word)
	}
	for _, name := range names {
		dst = resp.AppendBulk(dst, name)
	}
	return dst
}

// IsRequest reports whether some words begin with CLIENT LISTEN.
func IsRequest(args [][]byte) bool {
	return len(args) >= 2 && resp.Is(args[0], "CLIENT") && resp.Is(args[1], "LISTEN")
}

// A resumableSource is a node's: see Listener.
type resumableSource interface {
	Source
	SetWriter(writer uint64)
	Pause()
	Start()
	Resume(after uint64) error
	Acknowledge()
}

// Serve carries out an edge's request. It returns an error only for one that is malformed.
func (s *Session) Serve(args [][]byte) error {
	if len(args) < 4 || s.source != nil && !s.framed {
		return kv.ErrSyntax
	}
	number, ok := resp.ParseInt(args[3])
	if !ok || number < 0 {
		return kv.ErrSyntax
	}
	source := s.openSource().(resumableSource)
	if !s.framed {
		s.framed = true
		source.Pause()
	}
	if err := carryOut(source, string(args[2]), uint64(number), args[4:]); err != nil {
		s.Push(Push{Type: Refusal, Body: &Body{Name: []byte(err.Error())}})
	} else {
		source.Acknowledge()
	}
	s.drain(s.backlog())
	return nil
}

func carryOut(source resumableSource, request string, number uint64, names [][]byte) error {
	switch {
	case request == RequestResume:
		return source.Resume(number)
	case request == RequestWriter && number != 0:
		source.SetWriter(number)
	case number > uint64(Key):
		return kv.ErrSyntax
	case request == RequestAdd:
		return source.Add(Kind(number), names)
	case request == RequestRemove:
		source.Remove(Kind(number), names)
	case request == RequestCatchUp:
		return source.CatchUp()
	case request == RequestStart:
		source.Start()
	default:
		return kv.ErrSyntax
	}
	return nil
}

func (s *Session) sendFrame(p Push) {
	words := frameWords
	if p.Body != nil {
		words = frameWordsWithBody
	}
	out := resp.AppendArray(s.scratch, words)
	var digits [20]byte
	for _, number := range []uint64{uint64(p.Type), uint64(p.Kind), p.Position} {
		out = resp.AppendBulk(out, strconv.AppendUint(digits[:0], number, 10))
	}
	out = resp.AppendBulk(out, p.Pattern)
	if p.Body == nil {
		s.sendScratch(out)
	} else {
		s.sendWithPayload(resp.AppendBulk(out, p.Name), p.Payload)
	}
}

// ParseFrame returns a push that owns its bytes.
func ParseFrame(words [][]byte) (Push, error) {
	if len(words) != frameWords && len(words) != frameWordsWithBody {
		return Push{}, errBadFrame
	}
	var numbers [3]int64
	for i := range numbers {
		var ok bool
		if numbers[i], ok = resp.ParseInt(words[i]); !ok {
			return Push{}, errBadFrame
		}
	}
	p := Push{Type: PushType(numbers[0]), Kind: Kind(numbers[1]), Position: uint64(numbers[2]), Pattern: string(words[3])}
	if len(words) == frameWordsWithBody {
		p.Body = NewBody(words[4], words[5])
	} else if p.Type == Message || p.Type == Refusal {
		return Push{}, errBadFrame
	}
	return p, nil
}
