package script

import (
	"fmt"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/resp"
)

func mendedRequest() Request {
	r := request()
	r.Mended = true
	return r
}

// In these, f changes a variable that its caller has named already.
const changesItsCaller = "local n, t, u = 1, {7, 8, 9}, {4, 5, 6} local first = t local function f() n = n + 1 t = u return 2 end "

func TestOlderLogsKeepTheirAnswers(t *testing.T) {
	for source, want := range map[string][2]string{
		changesItsCaller + "return n + f()":                            {":3", ":4"},
		changesItsCaller + "t[n] = f() return u[2]":                    {":5", ":2"},
		"math.randomseed(42) math.random(100) return math.random(100)": {":16", ":35"},
		"return #string.format('%#010x', 255)":                         {":12", ":10"},
		"return tonumber('+7', 8)":                                     {"_", ":7"},
	} {
		older, _ := run(t, source, request())
		mended, _ := run(t, source, mendedRequest())
		if got := [2]string{strings.TrimSpace(older), strings.TrimSpace(mended)}; got != want {
			t.Errorf("%s: got %q, want %q", source, got, want)
		}
	}
}

func TestTheMendedLanguageIsValkeys(t *testing.T) {
	sources := []string{`return string.format("%s|%5s|%.3s|%3c|%c|%s", "a\0b", "a\0b", "abcd", 0, 65, ("a\0"):rep(50))`, `return "1\0x" + 1`}
	for _, row := range rows(t, "language.txt") {
		if reply, _ := run(t, row[0], mendedRequest()); !strings.Contains(reply, "had no effect") { // Valkey has other limits.
			sources = append(sources, row[0])
		}
	}
	for _, e := range []string{
		"n + f()", "(n) * f()", "n + 0 + f()", "n .. f()", "n < f()", "n >= f()", "n == f()", "f() - n", "-n + f()", "(n or 0) + f()", "t[f()]",
		"({[n] = f()})[2]", "{n, f()}", "math.max(n, f() - 2)", "(function() return n + f() end)()", "n + (f() + f())",
	} {
		sources = append(sources, changesItsCaller+"return "+e)
	}
	for _, s := range []string{
		"t[n] = f()", "t[n + 0] = f()", "t[f()] = 0", "t[n], u[3] = 0, f()", "t[n], n = f(), 3", "n, t[n] = 3, f()", "t[1], t = f(), first", "t[n] = 0, f()", "n = n + f()",
	} {
		sources = append(sources, changesItsCaller+s+" return {n, first, u}")
	}
	for _, seed := range []string{"0", "42", "-7", "3.9", "1799496792886", "'12'"} {
		sources = append(sources, "math.randomseed("+seed+") return {math.random(100), math.random(-5, 1e9), tostring(math.random())}")
	}
	for _, text := range []string{"+7", "-7", " -0x1F ", "0x", "+", "", "+-7", "- 7", "8", "Zz", "1_0", "7\\0x", strings.Repeat("7", 30), "-" + strings.Repeat("7", 30), strings.Repeat("7", 30) + "!"} {
		for _, base := range []int{2, 8, 16, 36} {
			sources = append(sources, fmt.Sprintf("return tostring(tonumber('%s', %d))", text, base))
		}
	}
	for _, flags := range []string{"", "#", "0", "#0", "+", " ", "-0", "+0", " 0", "#-", "+ "} {
		for _, size := range []string{"", "12", ".0", ".3", "12.5"} {
			for _, verb := range "diouxXeEfgG" {
				numbers := []string{"0", "255", "-255", "100000", "1234567.25", "0.00001234", "0.25"}
				if strings.ContainsRune("eEfgG", verb) {
					numbers = append(numbers, "1/0", "-1/0", "1e100")
				}
				for _, number := range numbers {
					if number[0] != '-' || !strings.ContainsRune("ouxX", verb) { // C leaves that to the processor.
						sources = append(sources, fmt.Sprintf("return string.format('%%%s%s%c', %s)", flags, size, verb, number))
					}
				}
			}
		}
	}
	ask := startValkey(t)
	ask("SET", "lock", "token")
	for _, source := range sources {
		reply, _ := run(t, source, mendedRequest())
		if got, want := string(resp.V2.AppendReply(nil, []byte(reply))), ask("EVAL", source, "1", "lock", "token"); got != want {
			t.Errorf("%s: got %q, want %q", source, got, want)
		}
	}
}
