package script

import (
	"fmt"
	"math"
	"math/bits"
)

func (a arguments) word(i int) int32 { return int32(toInt(math.RoundToEven(a.number(i)))) }

func bitMembers() members {
	fold := func(f func(x, y int32) int32) func(arguments) value {
		return func(a arguments) value {
			x := a.word(0)
			for i := 1; i < len(a.values); i++ {
				x = f(x, a.word(i))
			}
			return float64(x)
		}
	}
	return members{
		"tobit":   func(a arguments) value { return float64(a.word(0)) },
		"bnot":    func(a arguments) value { return float64(^a.word(0)) },
		"bswap":   func(a arguments) value { return float64(int32(bits.ReverseBytes32(uint32(a.word(0))))) },
		"band":    fold(func(x, y int32) int32 { return x & y }),
		"bor":     fold(func(x, y int32) int32 { return x | y }),
		"bxor":    fold(func(x, y int32) int32 { return x ^ y }),
		"lshift":  fold(func(x, y int32) int32 { return x << (y & 31) }),
		"arshift": fold(func(x, y int32) int32 { return x >> (y & 31) }),
		"rshift":  fold(func(x, y int32) int32 { return int32(uint32(x) >> (y & 31)) }),
		"rol":     fold(func(x, y int32) int32 { return int32(bits.RotateLeft32(uint32(x), int(y&31))) }),
		"ror":     fold(func(x, y int32) int32 { return int32(bits.RotateLeft32(uint32(x), -int(y&31))) }),
		"tohex": func(a arguments) value {
			format, digits := "%08x", a.integerOr(1, 8)
			if digits < 0 {
				format, digits = "%08X", -digits
			}
			return fmt.Sprintf(format, uint32(a.word(0)))[8-min(digits, 8):]
		},
	}
}
