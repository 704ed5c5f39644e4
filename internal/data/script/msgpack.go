package script

import (
	"encoding/binary"
	"math"
)

func msgpackMembers() members {
	return members{
		"pack": func(a arguments) value {
			a.check(len(a.values) > 0, 0, "MessagePack pack needs input.")
			out := buffer{m: a.machine}
			for _, v := range a.values {
				out.msgpack(v, 0)
			}
			return out.String()
		},
		"unpack": func(a arguments) []value {
			values, _ := unpackSome(a, math.MaxInt, 0)
			return values
		},
		"unpack_one":   func(a arguments) []value { return unpackPart(a, 1, a.integerOr(1, 0)) },
		"unpack_limit": func(a arguments) []value { return unpackPart(a, a.integer(1), a.integerOr(2, 0)) },
	}
}

// unpackPart returns where the next value starts, or -1 at the end, and then the values.
func unpackPart(a arguments, limit, offset int) []value {
	size := len(a.text(0))
	switch {
	case offset < 0, limit < 0:
		a.fail("Invalid request to unpack with offset of %d and limit of %d.", offset, size)
	case offset > size:
		a.fail("Start offset %d greater than input length %d.", offset, size)
	case limit == 0 && offset == 0:
		values, _ := unpackSome(a, math.MaxInt, 0)
		return values
	}
	values, left := unpackSome(a, limit, offset)
	next := size - left
	if left == 0 {
		next = -1
	}
	return append([]value{float64(next)}, values...)
}

func unpackSome(a arguments, limit, offset int) (values []value, left int) {
	r := msgpackReader{a.machine, a.text(0)[offset:]}
	for r.rest != "" && len(values) < limit {
		a.alloc(valueBytes)
		values = append(values, r.value(0))
	}
	a.list(len(values))
	return values, len(r.rest)
}

// tagged writes a tag and the last size bytes of n.
func (b *buffer) tagged(tag byte, size int, n uint64) {
	b.add(string(append([]byte{tag}, binary.BigEndian.AppendUint64(nil, n)[8-size:]...)))
}

// header writes a length. A length below limit goes in the short tag.
func (b *buffer) header(n, limit int, short, tag16 byte) {
	switch {
	case n < limit:
		b.tagged(short|byte(n), 0, 0)
	case n < 1<<16:
		b.tagged(tag16, 2, uint64(n))
	default:
		b.tagged(tag16+1, 4, uint64(n))
	}
}

func (b *buffer) msgpack(v value, depth int) {
	const maxPackedNesting = 16
	b.m.step(4)
	if _, isTable := v.(*table); isTable && depth >= maxPackedNesting {
		v = nil // As Redis does.
	}
	switch v := v.(type) {
	case bool:
		if v {
			b.add("\xc3")
		} else {
			b.add("\xc2")
		}
	case float64:
		b.msgpackNumber(v)
	case string:
		if len(v) >= 32 && len(v) < 256 {
			b.tagged(0xd9, 1, uint64(len(v)))
		} else {
			b.header(len(v), 32, 0xa0, 0xda)
		}
		b.add(v)
	case *table:
		b.msgpackTable(v, depth+1)
	default:
		b.add("\xc0")
	}
}

func (b *buffer) msgpackTable(t *table, depth int) {
	count, length := b.m.shape(t)
	if count == length {
		b.header(count, 16, 0x90, 0xdc)
		for i := range count {
			b.msgpack(b.m.element(t, i+1), depth)
		}
		return
	}
	b.header(count, 16, 0x80, 0xde)
	for key, v := range b.m.all(t) {
		b.msgpack(key, depth)
		b.msgpack(v, depth)
	}
}

func (b *buffer) msgpackNumber(f float64) {
	switch n := toInt(f); {
	case float64(n) != f && float64(math.Float32frombits(floatBits(f))) == f:
		b.tagged(0xca, 4, uint64(floatBits(f)))
	case float64(n) != f:
		b.tagged(0xcb, 8, doubleBits(f))
	case n >= -32 && n < 128:
		b.tagged(byte(n), 0, 0)
	default:
		tag, size, magnitude := byte(0xcc), 1, uint64(n)
		if n < 0 {
			tag, magnitude = 0xd0, uint64(^n)<<1
		}
		for size < 8 && magnitude>>(8*size) != 0 {
			tag, size = tag+1, size*2
		}
		b.tagged(tag, size, uint64(n))
	}
}

type msgpackReader struct {
	*machine
	rest string
}

func (r *msgpackReader) take(n int) string {
	if n > len(r.rest) {
		r.fail("Missing bytes in input.")
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *msgpackReader) unsigned(size int) (n uint64) {
	for _, c := range []byte(r.take(size)) {
		n = n<<8 | uint64(c)
	}
	return n
}

func (r *msgpackReader) value(depth int) value {
	r.step(2)
	if depth >= maxNesting {
		r.exceed("Too many nested tables in input.")
	}
	switch tag := int(r.unsigned(1)); {
	case tag < 0x80 || tag >= 0xe0:
		return float64(int8(tag))
	case tag < 0xa0:
		return r.table(tag&15, tag < 0x90, depth)
	case tag < 0xc0:
		return r.take(tag & 31)
	case tag == 0xc0:
		return nil
	case tag == 0xc2 || tag == 0xc3:
		return tag == 0xc3
	case tag == 0xca:
		return float64(math.Float32frombits(uint32(r.unsigned(4))))
	case tag == 0xcb:
		return math.Float64frombits(r.unsigned(8))
	case tag >= 0xcc && tag <= 0xcf:
		return float64(r.unsigned(1 << (tag - 0xcc)))
	case tag >= 0xd0 && tag <= 0xd3:
		size := 1 << (tag - 0xd0)
		return float64(signExtend(r.unsigned(size), size))
	case tag >= 0xd9 && tag <= 0xdb:
		return r.take(int(r.unsigned(1 << (tag - 0xd9))))
	case tag >= 0xdc:
		return r.table(int(r.unsigned(2<<(tag&1))), tag >= 0xde, depth)
	}
	r.fail("Bad data format in input.")
	return nil
}

func (r *msgpackReader) table(n int, keyed bool, depth int) *table {
	t := r.newTable()
	for range n {
		if v := r.value(depth + 1); keyed {
			r.rawSet(t, v, r.value(depth+1))
		} else {
			r.alloc(valueBytes)
			t.array = append(t.array, v) // A nil stays in the array, as in a constructor.
		}
	}
	t.trim()
	return t
}
