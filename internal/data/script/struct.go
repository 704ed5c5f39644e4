package script

import (
	"math"
	"strings"
)

func structMembers() members {
	return members{"pack": structPack, "unpack": structUnpack, "size": structSize}
}

// A layout walks through a format of the struct library. Sizes are those of a little-endian machine of 64 bits.
type layout struct {
	arguments
	rest      string
	bigEndian bool
	alignment int
}

// A field is one item of a format.
type field struct {
	kind    byte
	size    int
	padding int // before it
}

const (
	maxStructInt    = 32
	nativeAlignment = 8
)

func newLayout(a arguments) layout { return layout{arguments: a, rest: a.text(0), alignment: 1} }

// number reads the digits that come next.
func (l *layout) number(otherwise int) int {
	if l.rest == "" || !inClass(l.rest[0], 'd') {
		return otherwise
	}
	n := 0
	for l.rest != "" && inClass(l.rest[0], 'd') {
		l.step(1)
		n = 10*n + int(l.rest[0]-'0')
		if n > math.MaxInt32 {
			l.fail("integral size overflow")
		}
		l.rest = l.rest[1:]
	}
	return n
}

// nextField returns the next field, given the bytes that come before it. It carries out the options on its way.
func (l *layout) nextField(offset int) (f field, found bool) {
	for l.rest != "" {
		l.step(2)
		f.kind = l.rest[0]
		l.rest = l.rest[1:]
		f.size, found = l.sizeOf(f.kind)
		if !found {
			l.setOption(f.kind)
			continue
		}
		if f.size > 0 && f.kind != 'c' {
			unit := min(f.size, l.alignment)
			f.padding = (unit - offset&(unit-1)) & (unit - 1)
		}
		return f, true
	}
	return field{}, false
}

func (l *layout) sizeOf(kind byte) (size int, isField bool) {
	switch kind {
	case 's':
		return 0, true
	case 'b', 'B', 'x':
		return 1, true
	case 'h', 'H':
		return 2, true
	case 'f':
		return 4, true
	case 'l', 'L', 'T', 'd':
		return 8, true
	case 'c':
		return l.number(1), true
	case 'i', 'I':
		size = l.number(4)
		if size > maxStructInt {
			l.fail("integral size %d is larger than limit of %d", size, maxStructInt)
		}
		return size, true
	}
	return 0, false
}

func (l *layout) setOption(option byte) {
	switch option {
	case ' ':
	case '>':
		l.bigEndian = true
	case '<':
		l.bigEndian = false
	case '!':
		l.alignment = l.number(nativeAlignment)
		if l.alignment == 0 || l.alignment&(l.alignment-1) != 0 {
			l.fail("alignment %d is not a power of 2", l.alignment)
		}
	default:
		l.check(false, 0, "invalid format option '"+string([]byte{option})+"'")
	}
}

// place returns where the i-th least significant byte of a number goes.
func (l *layout) place(i, size int) int {
	if l.bigEndian {
		return size - 1 - i
	}
	return i
}

func structPack(a arguments) value {
	l := newLayout(a)
	out := buffer{m: a.machine}
	for i := 1; ; {
		f, found := l.nextField(len(out.bytes))
		if !found {
			return out.String()
		}
		out.add(strings.Repeat("\x00", f.padding))
		if f.kind == 'x' {
			out.add("\x00")
			continue
		}
		out.add(l.pack(f, i))
		i++
	}
}

// pack encodes the i-th argument.
func (l *layout) pack(f field, i int) string {
	switch f.kind {
	case 's':
		l.alloc(len(l.text(i)))
		return l.text(i) + "\x00"
	case 'c':
		text := l.text(i)
		l.check(len(text) >= f.size, i, "string too short")
		if f.size == 0 {
			return text
		}
		return text[:f.size]
	}
	bits := numberBits(f.kind, l.arguments.number(i))
	encoded := make([]byte, f.size)
	for j := range min(f.size, 8) {
		encoded[l.place(j, f.size)] = byte(bits >> (8 * j))
	}
	return string(encoded)
}

func numberBits(kind byte, n float64) uint64 {
	switch kind {
	case 'f':
		return uint64(floatBits(n))
	case 'd':
		return doubleBits(n)
	}
	return toUint(n)
}

func structUnpack(a arguments) (values []value) {
	l := newLayout(a)
	data := a.text(1)
	offset := a.integerOr(2, 1) - 1
	a.check(offset >= 0, 2, "offset must be 1 or greater")
	for {
		f, found := l.nextField(offset)
		if !found {
			a.list(len(values) + 1)
			return append(values, box(float64(offset+1)))
		}
		offset += f.padding
		if f.kind == 'c' && f.size == 0 {
			f.size, values = l.takeSize(values)
		}
		a.check(f.size >= 0 && offset+f.size <= len(data), 1, "data string too short")
		a.alloc(valueBytes)
		switch f.kind {
		case 'x':
		case 'c':
			values = append(values, data[offset:offset+f.size])
		case 's':
			text, _, ended := strings.Cut(data[offset:], "\x00")
			a.scan(len(text))
			if !ended {
				a.fail("unfinished string in data")
			}
			values = append(values, text)
			f.size = len(text) + 1
		default:
			values = append(values, box(l.unpackNumber(f, data[offset:])))
		}
		offset += f.size
	}
}

// takeSize takes back the last value, which is the size of a field c0.
func (l *layout) takeSize(values []value) (int, []value) {
	last := len(values) - 1
	if last >= 0 {
		if size, ok := l.toNumber(values[last]); ok {
			return clamp(size), values[:last]
		}
	}
	l.fail("format 'c0' needs a previous size")
	return 0, nil
}

func (l *layout) unpackNumber(f field, data string) float64 {
	size := min(f.size, 8)
	var bits uint64
	for j := range size {
		bits |= uint64(data[l.place(j, f.size)]) << (8 * j)
	}
	switch {
	case f.kind == 'f':
		return float64(math.Float32frombits(uint32(bits)))
	case f.kind == 'd':
		return math.Float64frombits(bits)
	case inClass(f.kind, 'l'):
		return float64(signExtend(bits, size))
	}
	return float64(bits)
}

func structSize(a arguments) value {
	l := newLayout(a)
	for size := 0; ; {
		f, found := l.nextField(size)
		if !found {
			return float64(size)
		}
		a.check(f.kind != 's', 0, "option 's' has no fixed size")
		a.check(f.kind != 'c' || f.size > 0, 0, "option 'c0' has no fixed size")
		size += f.padding + f.size
	}
}
