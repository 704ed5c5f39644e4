package script

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/tool"
)

var update = flag.Bool("update", false, "rewrite the results in testdata")

const testSteps = 1 << 20

// A hostFunc is a Host whose commands cost nothing.
type hostFunc func(words [][]byte) ([]byte, error)

func (f hostFunc) Call(words [][]byte, _ resp.Version, steps int) ([]byte, int, error) {
	reply, err := f(words)
	return reply, steps, err
}

func replying(reply string) Host {
	encoded := []byte(reply)
	return hostFunc(func([][]byte) ([]byte, error) { return encoded, nil })
}

func request() Request {
	return Request{
		Keys:  [][]byte{[]byte("lock")},
		Args:  [][]byte{[]byte("token")},
		Seed:  1,
		Steps: testSteps,
		Host:  replying("$5\r\ntoken\r\n"),
	}
}

// run returns a source's reply, or the error that ended it as a reply.
func run(t testing.TB, source string, r Request) (reply string, steps int) {
	compiled, err := Compile(source)
	var encoded []byte
	left := r.Steps
	if err == nil {
		encoded, left, err = compiled.Run(nil, r)
	}
	if errors.Is(err, ErrFault) {
		t.Errorf("%.200s: %v", source, err)
	}
	if err != nil {
		encoded = resp.AppendError(nil, err.Error())
	}
	if first, rest := resp.CutReply(encoded); len(rest) > 0 {
		t.Errorf("%.200s: %q comes after the reply %q", source, rest, first)
	}
	return string(encoded), r.Steps - left
}

// rows reads a file with two columns.
func rows(t testing.TB, name string) (rows [][2]string) {
	data, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(data)) {
		left, right, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t")
		rows = append(rows, [2]string{left, right})
	}
	return rows
}

// TestLanguage pins replies and costs. A change in either changes the log's format.
// The scripts in own.txt are those that Valkey answers differently.
func TestLanguage(t *testing.T) {
	for _, name := range []string{"language.txt", "own.txt"} {
		var file []byte
		for _, row := range rows(t, name) {
			reply, steps := run(t, row[0], request())
			got := fmt.Sprintf("%q %d", reply, steps)
			file = fmt.Appendf(file, "%s\t%s\n", row[0], got)
			if got != row[1] && !*update {
				t.Errorf("%s\n got %s\nwant %s", row[0], got, row[1])
			}
		}
		if *update {
			if err := os.WriteFile("testdata/"+name, file, 0o644); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// startValkey returns a function that gives the reply to a command.
func startValkey(t *testing.T) (ask func(words ...string) string) {
	socket := tool.Valkey9.Start(t)
	conn, err := net.Dial("unix", socket)
	for tries := 0; err != nil && tries < 1000; tries++ {
		time.Sleep(10 * time.Millisecond)
		conn, err = net.Dial("unix", socket)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return func(words ...string) string {
		const marker = "$3\r\nend\r\n"
		_, _ = conn.Write(resp.AppendCommand(resp.AppendCommand(nil, words...), "ECHO", "end"))
		var replies []byte
		for buffer := make([]byte, 4096); !bytes.HasSuffix(replies, []byte(marker)); {
			n, err := conn.Read(buffer)
			if err != nil {
				t.Fatal(err)
			}
			replies = append(replies, buffer[:n]...)
		}
		return strings.TrimSuffix(string(replies), marker)
	}
}

func TestLanguageIsValkeys(t *testing.T) {
	ask := startValkey(t)
	ask("SET", "lock", "token")
	sources := []string{
		"#!lua\nerror('x')", "#!LUA flags=\nreturn 1", "#!lua flags=no-writes,allow-oom\nreturn 1",
		"#!lua flags=bad\nreturn 1", "#!lua x=1\nreturn 1", "#!js\nreturn 1", "#!lua",
	}
	for _, row := range rows(t, "language.txt") {
		sources = append(sources, row[0])
	}
	for _, version := range []resp.Version{resp.V2, resp.V3} {
		ask("HELLO", fmt.Sprint(version))
		for _, source := range sources {
			reply, _ := run(t, source, request())
			got := string(version.AppendReply(nil, []byte(reply)))
			if want := ask("EVAL", source, "1", "lock", "token"); got != want {
				t.Errorf("RESP%d: %s\n got %q\nwant %q", version, source, got, want)
			}
		}
	}
}

func hostileScripts(t testing.TB) [][2]string {
	return append(rows(t, "hostile.txt"),
		[2]string{"huge", "return " + strings.Repeat("{", 500_000)},
		[2]string{"nested", "return " + strings.Repeat("{", 24_000) + strings.Repeat("}", 24_000)},
		[2]string{"long sum", "return 1" + strings.Repeat("+1", 24_000)},
		[2]string{"many statements", strings.Repeat("a=a ", 12_000)},
		[2]string{"slow literals", "return {" + strings.Repeat("4.9e-324,", 24_000) + "}"},
		[2]string{"long comment", "--[[" + strings.Repeat("]", maxSource-8)},
	)
}

// TestHostileScriptsEnd has a limit that only a missing charge could pass. BenchmarkHostile has their times.
func TestHostileScriptsEnd(t *testing.T) {
	for _, row := range hostileScripts(t) {
		start := time.Now()
		run(t, row[1], request())
		if took := time.Since(start); took > 10*time.Second {
			t.Errorf("%s took %v", row[0], took)
		}
	}
}

func TestNoScriptCatchesTheEndOfItsRun(t *testing.T) {
	refusal := errors.New("ERR refused")
	refusing := request()
	refusing.Host = hostFunc(func([][]byte) ([]byte, error) { return nil, refusal })
	for body, want := range map[string]error{
		"while true do end":                    ErrSteps,
		"local s='x' while true do s=s..s end": ErrMemory,
		"redis.pcall('GET','k')":               refusal,
	} {
		compiled, err := Compile("xpcall(function() pcall(function() " + body + " end) end, type) return 1")
		if err != nil {
			t.Fatal(err)
		}
		if reply, _, err := compiled.Run(nil, refusing); !errors.Is(err, want) || len(reply) > 0 {
			t.Errorf("%s: got %q and %v, want %v", body, reply, err, want)
		}
	}
}

func TestOnlyTheHostsPanicsEndTheNode(t *testing.T) {
	compiled, _ := Compile("pcall(redis.call, 'GET', 'k')")
	r := request()
	r.Host = replying("no reply at all")
	if _, _, err := compiled.Run(nil, r); !errors.Is(err, ErrFault) {
		t.Errorf("a bug in the evaluator gave %v", err)
	}
	defer func() {
		if cause := recover(); cause != "disk" {
			t.Errorf("a failed disk gave %v", cause)
		}
	}()
	r.Host = hostFunc(func([][]byte) ([]byte, error) { panic("disk") })
	_, _, _ = compiled.Run(nil, r)
}

func TestARunLeavesNothingForTheNext(t *testing.T) {
	const probe = "return {true, cjson.encode(1/3), math.random(1e9), tostring({}), string.x == nil}"
	before, _ := run(t, probe, request())
	run(t, "redis.setresp(3) cjson.encode_number_precision(3) math.randomseed(9) pcall(rawset, string, 'x', 1)", request())
	if after, _ := run(t, probe, request()); after != before {
		t.Errorf("%q, then %q", before, after)
	}
}

func TestTheCacheIsBounded(t *testing.T) {
	var cache Cache
	source := func(i int) string { return fmt.Sprint("return ", i, " --", strings.Repeat("x", 1<<19)) }
	const count = maxCompiledBytes>>20 + 1
	for i := range count {
		if _, err := cache.Compile(source(i)); err != nil {
			t.Fatal(err)
		}
	}
	if cache.Find(source(0)) != nil || cache.Find(source(count-1)) == nil {
		t.Error("the cache should have dropped its first script, and kept its last")
	}
}

// FuzzRun looks for faults, broken replies, and scripts whose outcome varies.
func FuzzRun(f *testing.F) {
	for _, row := range rows(f, "language.txt") {
		f.Add(row[0])
	}
	r := request()
	r.Steps = 20_000
	f.Fuzz(func(t *testing.T, source string) {
		reply, steps := run(t, source, r)
		if again, stepsAgain := run(t, source, r); again != reply || stepsAgain != steps {
			t.Errorf("%q in %d steps, then %q in %d", reply, steps, again, stepsAgain)
		}
	})
}

// FuzzLibrary gives arbitrary bytes to the functions that parse them.
func FuzzLibrary(f *testing.F) {
	compiled, err := Compile(`local s, p = ARGV[1], ARGV[2]
		pcall(string.find, s, p) pcall(string.gsub, s, p, s) pcall(string.gmatch(s, p)) pcall(string.format, p, s, 1.5)
		pcall(struct.unpack, p, s) pcall(struct.pack, p, 1, s, 2) pcall(struct.size, p) tonumber(s)
		pcall(function() return cjson.encode(cjson.decode(s)) end)
		pcall(function() return cmsgpack.pack(cmsgpack.unpack(s)) end)`)
	if err != nil {
		f.Fatal(err)
	}
	f.Add([]byte(`{"a":[1,"\u00e9"]}`), []byte("%f[%w](%a+)()%b[]%1[^a-c].-$"))
	f.Add([]byte("\x93\x01\xc0\x81\xa1a\xcb12345678"), []byte("%-5s%5.2f"))
	f.Add([]byte("\x02ab\x00\x00\x00\x00\x00\x01xy\x00"), []byte("!4>Bc0i3xs"))
	f.Fuzz(func(t *testing.T, subject, pattern []byte) {
		r := request()
		r.Args = [][]byte{subject, pattern}
		if _, _, err := compiled.Run(nil, r); errors.Is(err, ErrFault) {
			t.Error(err)
		}
	})
}

func BenchmarkHostile(b *testing.B) {
	for _, row := range hostileScripts(b) {
		b.Run(row[0], func(b *testing.B) {
			for b.Loop() {
				run(b, row[1], request())
			}
		})
	}
}

func BenchmarkRun(b *testing.B) {
	for name, source := range map[string]string{
		"unlock": `if redis.call("GET", KEYS[1]) == ARGV[1] then return redis.call("DEL", KEYS[1]) else return 0 end`,
		"sum":    `local n = 0 for i = 1, 10000 do n = n + i * 2 end return n`,
		"calls":  `local function f(n) if n < 2 then return n end return f(n-1) + f(n-2) end return f(15)`,
		"json":   `local t = {} for i = 1, 200 do t[i] = {id = i, name = 'n' .. i} end return #cjson.decode(cjson.encode(t))`,
	} {
		compiled, err := Compile(source)
		if err != nil {
			b.Fatal(err)
		}
		b.Run(name, func(b *testing.B) {
			var reply []byte
			for r := request(); b.Loop(); {
				reply, _, _ = compiled.Run(reply[:0], r)
			}
		})
	}
}
