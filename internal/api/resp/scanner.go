package resp

import "errors"

// ErrNotAReply means that a server's output cannot be split into replies.
var ErrNotAReply = errors.New("malformed reply")

// A Scanner finds where each reply ends in a server's output, which the caller keeps. It
// remembers how far it has come, so a reply that arrives in pieces is looked at only once.
// It knows both versions of the protocol. The zero value is ready for use.
type Scanner struct {
	checked int // may lie beyond the input, at the end of a string that is still arriving
	nested  int // values of the reply that are yet to begin
}

// Scan returns the length of the reply with which the input begins, or ErrIncomplete. After
// that error the next call's input must begin with the same reply.
func (s *Scanner) Scan(input []byte) (length int, err error) {
	for s.checked <= len(input) {
		if s.checked > 0 && s.nested == 0 {
			length = s.checked
			s.checked = 0
			return length, nil
		}
		line, _, whole := cutLine(input[s.checked:])
		if !whole {
			break
		}
		if err := s.pass(line); err != nil {
			return 0, err
		}
	}
	return 0, ErrIncomplete
}

// cutLine looks at each byte itself. Most lines are over before a vector search has begun.
func cutLine(input []byte) (line, rest []byte, whole bool) {
	for i := 1; i < len(input); i++ {
		if input[i] == '\n' && input[i-1] == '\r' {
			return input[:i-1], input[i+1:], true
		}
	}
	return input, nil, false
}

// pass takes the first line of a value.
func (s *Scanner) pass(line []byte) error {
	if len(line) == 0 {
		return ErrNotAReply
	}
	s.nested = max(s.nested-1, 0)
	s.checked += len(line) + 2
	count, _ := ParseInt(line[1:])
	if count < 0 { // a null, or a negative integer
		return nil
	}
	switch line[0] {
	case '$', '=':
		s.checked += int(count) + 2
	case '*', '~':
		s.nested += int(count)
	case '%':
		s.nested += 2 * int(count)
	case '+', '-', ':', '_', '#', ',', '(':
	default:
		return ErrNotAReply
	}
	return nil
}

// CutReply takes the first reply off some that Perch has written.
func CutReply(replies []byte) (reply, rest []byte) {
	length, err := new(Scanner).Scan(replies)
	if err != nil {
		panic(err)
	}
	return replies[:length], replies[length:]
}

// CutArray takes the header off a reply. The count is negative unless that is an array.
func CutArray(reply []byte) (count int, elements []byte) {
	if len(reply) == 0 || reply[0] != '*' {
		return -1, nil
	}
	digits, elements, _ := cutLine(reply[1:])
	n, _ := ParseInt(digits)
	return int(n), elements
}
