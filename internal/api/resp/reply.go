// Package resp reads commands and writes replies in the Redis protocol. It
// works on the caller's buffers and allocates nothing.
package resp

import (
	"bytes"
	"strconv"
	"strings"
)

// Version is the protocol that a client has asked for. The replies that differ
// between versions are its methods.
type Version uint8

// A connection speaks V2 until it says HELLO 3.
const (
	V2 Version = 2
	V3 Version = 3
)

// AppendNull appends the reply for an absent value.
func (v Version) AppendNull(dst []byte) []byte {
	if v == V2 {
		return append(dst, "$-1\r\n"...)
	}
	return append(dst, "_\r\n"...)
}

// AppendNullArray appends the reply for an absent array.
func (v Version) AppendNullArray(dst []byte) []byte {
	if v == V2 {
		return append(dst, "*-1\r\n"...)
	}
	return v.AppendNull(dst)
}

// AppendSet starts a set. Its members follow.
func (v Version) AppendSet(dst []byte, members int) []byte {
	if v == V2 {
		return AppendArray(dst, members)
	}
	return appendHeader(dst, '~', int64(members))
}

// AppendMap starts a map. Its keys and values follow in turn.
func (v Version) AppendMap(dst []byte, pairs int) []byte {
	if v == V2 {
		return AppendArray(dst, 2*pairs)
	}
	return appendHeader(dst, '%', int64(pairs))
}

// AppendPush starts a message for a subscriber. Its elements follow.
func (v Version) AppendPush(dst []byte, elements int) []byte {
	if v == V2 {
		return AppendArray(dst, elements)
	}
	return appendHeader(dst, '>', int64(elements))
}

// AppendText appends text that is meant to be shown as it is.
func (v Version) AppendText(dst, text []byte) []byte { return v.AppendVerbatim(dst, "txt", text) }

// AppendVerbatim appends text with a format, which is cut or padded to three letters.
func (v Version) AppendVerbatim(dst []byte, format string, text []byte) []byte {
	if v == V2 {
		return AppendBulk(dst, text)
	}
	label := []byte("   :")
	copy(label[:verbatimLabel-1], format)
	dst = append(appendHeader(dst, '=', int64(verbatimLabel+len(text))), label...)
	return append(append(dst, text...), '\r', '\n')
}

const verbatimLabel = len("txt:")

// AppendBool appends true or false.
func (v Version) AppendBool(dst []byte, yes bool) []byte {
	switch {
	case v == V2 && yes:
		return AppendInt(dst, 1)
	case v == V2:
		return AppendInt(dst, 0)
	case yes:
		return append(dst, "#t\r\n"...)
	}
	return append(dst, "#f\r\n"...)
}

// AppendDouble appends a number that has been printed.
func (v Version) AppendDouble(dst, digits []byte) []byte { return v.appendDigits(dst, ',', digits) }

// AppendBigNumber appends an integer of any size that has been printed.
func (v Version) AppendBigNumber(dst, digits []byte) []byte { return v.appendDigits(dst, '(', digits) }

func (v Version) appendDigits(dst []byte, kind byte, digits []byte) []byte {
	if v == V2 {
		return AppendBulk(dst, digits)
	}
	return append(append(append(dst, kind), digits...), '\r', '\n')
}

// AppendReply appends a whole reply that was written for V3, and is no push.
func (v Version) AppendReply(dst, reply []byte) []byte {
	for v == V2 {
		same := sameInBoth(reply)
		dst, reply = append(dst, reply[:same]...), reply[same:]
		end := bytes.IndexByte(reply, '\n') + 1
		if end < len("_\r\n") {
			break
		}
		n, _ := ParseInt(reply[1 : end-2])
		switch reply[0] {
		case '_':
			dst = v.AppendNull(dst)
		case '%':
			dst = v.AppendMap(dst, int(n))
		case '~':
			dst = v.AppendSet(dst, int(n))
		case '#':
			dst = v.AppendBool(dst, reply[1] == 't')
		case ',', '(':
			dst = AppendBulk(dst, reply[1:end-2])
		case '=':
			text := reply[end:min(end+int(uint32(n)), len(reply))]
			dst = AppendBulk(dst, text[min(verbatimLabel, len(text)):])
			end = min(end+len(text)+2, len(reply))
		case '$':
			end = min(end+int(uint32(n))+2, len(reply))
			fallthrough
		default:
			dst = append(dst, reply[:end]...)
		}
		reply = reply[end:]
	}
	return append(dst, reply...)
}

// sameInBoth returns the size of the short strings with which some replies begin. Most of a long reply is such strings.
func sameInBoth(replies []byte) (size int) {
	for len(replies) >= size+len("$10\r\n") && replies[size] == '$' {
		line := replies[size:][:len("$10\r\n")]
		switch first, second := int(line[1]-'0'), int(line[2]-'0'); {
		case first <= 9 && string(line[2:4]) == "\r\n":
			size += len("$1\r\n\r\n") + first
		case first >= 1 && first <= 9 && second <= 9 && string(line[3:]) == "\r\n":
			size += len("$10\r\n\r\n") + 10*first + second
		default:
			return size
		}
	}
	return min(size, len(replies))
}

// AppendStatus appends a word such as OK.
func AppendStatus(dst []byte, status string) []byte {
	return append(append(append(dst, '+'), status...), '\r', '\n')
}

// AppendError appends an error, whose text starts with a code such as ERR, and may come in parts. Line
// breaks become spaces, since the text may quote a client.
func AppendError(dst []byte, text ...string) []byte {
	dst = append(dst, '-')
	for _, part := range text {
		if strings.IndexByte(part, '\r') >= 0 || strings.IndexByte(part, '\n') >= 0 {
			part = oneLine.Replace(part)
		}
		dst = append(dst, part...)
	}
	return append(dst, '\r', '\n')
}

var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

// AppendInt appends an integer.
func AppendInt(dst []byte, n int64) []byte { return appendHeader(dst, ':', n) }

// BeginBulk appends what comes before a string of some size, and EndBulk what follows it.
func BeginBulk(dst []byte, size int) []byte { return appendHeader(dst, '$', int64(size)) }

// EndBulk is described at BeginBulk.
func EndBulk(dst []byte) []byte { return append(dst, '\r', '\n') }

// AppendBulk appends a string of any bytes.
func AppendBulk[T string | []byte](dst []byte, value T) []byte {
	dst = appendHeader(dst, '$', int64(len(value)))
	return append(append(dst, value...), '\r', '\n')
}

// AppendArray starts an array. Its elements follow.
func AppendArray(dst []byte, elements int) []byte { return appendHeader(dst, '*', int64(elements)) }

// AppendCommand appends a command as a client would send it.
func AppendCommand[T string | []byte](dst []byte, args ...T) []byte {
	dst = AppendArray(dst, len(args))
	for _, arg := range args {
		dst = AppendBulk(dst, arg)
	}
	return dst
}

func appendHeader(dst []byte, kind byte, n int64) []byte {
	switch {
	case uint64(n) < 10:
		return append(dst, kind, '0'+byte(n), '\r', '\n')
	case uint64(n) < 100:
		return append(dst, kind, '0'+byte(n/10), '0'+byte(n%10), '\r', '\n')
	}
	return append(strconv.AppendInt(append(dst, kind), n, 10), '\r', '\n')
}
