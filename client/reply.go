package client

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/perchdb/perch/internal/api/resp"
)

// Kind is the type of a Reply.
type Kind uint8

// The kinds of reply.
const (
	Null    Kind = iota // an absent key, or a condition that did not hold
	String              // Bytes is set
	Integer             // Int is set
	Array               // Elems is set
	Error               // Bytes is set; only inside an Array, as others become a ServerError
)

// A Reply is a node's answer to a command.
type Reply struct {
	Kind  Kind
	Int   int64
	Bytes []byte
	Elems []Reply

	// Raw is the whole reply as the node spelled it. Only a Handler gets it.
	Raw []byte
}

// Clone returns a copy that shares no memory with r.
func (r Reply) Clone() Reply {
	r.Raw = nil
	r.Bytes = bytes.Clone(r.Bytes)
	r.Elems = slices.Clone(r.Elems)
	for i, e := range r.Elems {
		r.Elems[i] = e.Clone()
	}
	return r
}

const (
	readBufferSize = 64 << 10
	maxReplySize   = 512 << 20
	maxReplyDepth  = 256 // a script may nest 200 deep
)

var errIncomplete = errors.New("incomplete reply")

// A replyReader parses replies in place: a reply points into the reader's buffers
// and is valid until the next is read.
type replyReader struct {
	src   io.Reader
	buf   []byte // received bytes; those before pos are parsed
	pos   int
	start int     // of the current reply
	elems []Reply // backs the arrays of the current reply
}

func (r *replyReader) next() (Reply, error) {
	for {
		r.start = r.pos
		r.elems = r.elems[:0]
		var reply Reply
		if err := r.parse(&reply, 0); err != errIncomplete {
			return reply, err
		}
		if err := r.awaitWhole(r.start); err != nil {
			return Reply{}, err
		}
	}
}

// untagged returns the bytes of the current reply, which has a tag, from after that tag.
func (r *replyReader) untagged() []byte {
	raw := r.buf[r.start:r.pos:r.pos]
	for range 3 { // the array's header, the tag's header, and its digits
		raw = raw[bytes.IndexByte(raw, '\n')+1:]
	}
	return raw
}

// awaitWhole reads until all of the reply at start has come, and rewinds to there. It keeps its place
// between reads. To parse the reply again after each would take minutes for a long one.
func (r *replyReader) awaitWhole(start int) error {
	seen := 0 // bytes of the reply; it may be beyond those that have come
	owed := 1 // elements
	for ; owed > 0 || seen > len(r.buf); start = 0 {
		if err := r.fill(start, seen); err != nil {
			return err
		}
		for owed > 0 && seen < len(r.buf) {
			end := bytes.IndexByte(r.buf[seen:], '\n')
			if end < 0 {
				break
			}
			bulk, elements, err := announced(r.buf[seen:][:end])
			if err != nil {
				return err
			}
			seen += end + 1 + bulk
			owed += elements - 1
		}
	}
	return nil
}

// announced returns how many bytes or elements follow a line.
func announced(line []byte) (bulk, elements int, _ error) {
	if len(line) < 2 {
		return 0, 0, malformed(line)
	}
	switch line[0] {
	case '+', '-', '_', ',', '(', '#':
		return 0, 0, nil
	}
	n, err := strconv.ParseInt(string(line[1:len(line)-1]), 10, 64)
	switch {
	case err != nil:
	case line[0] == ':' || n == -1:
		return 0, 0, nil
	case n < 0 || n > maxReplySize:
	case line[0] == '$', line[0] == '=':
		return int(n) + 2, 0, nil
	case line[0] == '*', line[0] == '~':
		return 0, int(n), nil
	case line[0] == '%':
		return 0, 2 * int(n), nil
	}
	return 0, 0, malformed(line)
}

// fill drops the bytes before start, rewinds to there and reads more. It reads little beyond the size
// that the reply is known to have, since the next call would have to move that.
func (r *replyReader) fill(start, size int) error {
	if start > 0 {
		r.buf = r.buf[:copy(r.buf, r.buf[start:])]
	}
	r.pos = 0
	if len(r.buf) >= maxReplySize {
		return errors.New("a reply is too large: ask for less at once")
	}
	if len(r.buf) == cap(r.buf) {
		r.buf = slices.Grow(r.buf, max(len(r.buf), readBufferSize))
	}
	n, err := r.src.Read(r.buf[len(r.buf):min(cap(r.buf), max(size, len(r.buf)+readBufferSize))])
	r.buf = r.buf[:len(r.buf)+n]
	if n > 0 {
		return nil
	}
	return err
}

func (r *replyReader) parse(into *Reply, depth int) error {
	rest := r.buf[r.pos:]
	end := bytes.IndexByte(rest, '\n')
	if end < 0 {
		return errIncomplete
	}
	if end < 2 || depth > maxReplyDepth {
		return malformed(rest[:end])
	}
	r.pos += end + 1
	kind, text := rest[0], rest[1:end-1:end-1]
	switch kind {
	case '#': // as RESP2 has it
		*into = Reply{Kind: Integer, Int: int64(bytes.Count(text, []byte("t")))}
		return nil
	case '+', ',', '(':
		*into = Reply{Kind: String, Bytes: text}
		return nil
	case '-':
		*into = Reply{Kind: Error, Bytes: text}
		return nil
	case '_':
		*into = Reply{}
		return nil
	}
	n, err := parseNumber(text)
	switch {
	case err != nil:
	case kind == ':':
		*into = Reply{Kind: Integer, Int: n}
		return nil
	case n == -1:
		*into = Reply{}
		return nil
	case n < 0 || n > maxReplySize:
	case kind == '$':
		return r.parseBulk(into, int(n))
	case kind == '=':
		err := r.parseBulk(into, int(n))
		into.Bytes = into.Bytes[min(len("txt:"), len(into.Bytes)):]
		return err
	case kind == '*', kind == '~':
		return r.parseArray(into, int(n), depth)
	case kind == '%':
		return r.parseArray(into, 2*int(n), depth)
	}
	return malformed(rest[:end])
}

// parseNumber is quick for the lengths of short strings.
func parseNumber(text []byte) (int64, error) {
	if n, ok := resp.ParseInt(text); ok {
		return n, nil
	}
	return strconv.ParseInt(string(text), 10, 64)
}

func (r *replyReader) parseBulk(into *Reply, n int) error {
	end := r.pos + n
	if end+2 > len(r.buf) {
		return errIncomplete
	}
	*into = Reply{Kind: String, Bytes: r.buf[r.pos:end:end]}
	r.pos = end + 2
	return nil
}

func (r *replyReader) parseArray(into *Reply, n, depth int) error {
	// An element takes at least three bytes. Waiting for them keeps a false
	// length from allocating much.
	if 3*n > len(r.buf)-r.pos {
		return errIncomplete
	}
	first := len(r.elems)
	r.elems = slices.Grow(r.elems, n)[:first+n]
	elems := r.elems[first : first+n : first+n]
	*into = Reply{Kind: Array, Elems: elems}
	for i := range elems {
		if err := r.parse(&elems[i], depth+1); err != nil {
			return err
		}
	}
	return nil
}

func malformed(line []byte) error {
	return fmt.Errorf("malformed reply %.40q: is this a node's client address?", line)
}

// A ReplyReader parses replies for a program that has a connection of its own, and
// sends commands on it with [Command.AppendTo]. A Client needs none.
type ReplyReader struct{ replies replyReader }

// NewReplyReader returns a reader of RESP2 replies. It does its own buffering.
func NewReplyReader(src io.Reader) *ReplyReader {
	return &ReplyReader{replyReader{src: src}}
}

// Next returns the next reply, which is valid until the following call. An error
// reply has the kind Error. After an error the connection is of no more use.
func (r *ReplyReader) Next() (Reply, error) { return r.replies.next() }
