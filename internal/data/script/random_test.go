package script

import (
	"strings"
	"testing"
)

func TestARandomNumberIsWithinItsBoundsOrRefused(t *testing.T) {
	const extremes = `local low, high = math.huge, -math.huge
		for i = 1, 200 do local n = draw() low, high = math.min(low, n), math.max(high, n) end return {low, high}`
	for draw, want := range map[string]string{
		"math.random(1e12, 1e12+5) - 1e12":    "*2\r\n:0\r\n:5\r\n",
		"math.random(-1e12-5, -1e12) + 1e12":  "*2\r\n:-5\r\n:0\r\n",
		"math.random(2^53-1, 2^53) - 2^53":    "*2\r\n:-1\r\n:0\r\n",
		"math.ceil(math.random(1e12) / 1e11)": "*2\r\n:1\r\n:10\r\n",
		"math.random(2^54)":                   "interval is too large",
		"math.random(0/0, 1)":                 "interval is too large",
	} {
		request := mendedRequest()
		request.Revised = true
		if reply, _ := run(t, "local function draw() return "+draw+" end "+extremes, request); !strings.Contains(reply, want) {
			t.Errorf("%s gave %q, want %q", draw, reply, want)
		}
	}
}

func TestOlderLogsStillClampTheBoundsOfARandomNumber(t *testing.T) {
	if reply, _ := run(t, "return math.random(1e12, 1e12+5)", mendedRequest()); reply != ":2147483648\r\n" {
		t.Errorf("got %q", reply)
	}
}
