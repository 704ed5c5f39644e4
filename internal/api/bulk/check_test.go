package bulk

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/perchdb/perch/internal/data/kv"
)

// read returns the keys and values that an import would load, or why it would load none.
func read(c Check, text string) string {
	c.Open = func() io.Reader { return strings.NewReader(text) }
	if _, err := c.Run(); err != nil {
		return err.Error()
	}
	var got strings.Builder
	err := c.open(c.Open()).each(func(rec *record) error {
		_, err := fmt.Fprintf(&got, "[%s=%s]", rec.key, rec.value)
		return err
	})
	if err != nil {
		return "a checked input failed: " + err.Error()
	}
	return got.String()
}

var (
	asTabs = Check{Layout: Layout{Format: Tabs}}
	asCSV  = Check{Layout: Layout{Format: CSV}}
	asJSON = Check{Layout: Layout{Format: JSONLines}}
)

func TestFilesAsPeopleSaveThemGiveTheSameKeys(t *testing.T) {
	utf16 := func(order unicode.Endianness) func(string) string {
		return func(text string) string {
			encoded, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text)
			return encoded
		}
	}
	for format, clean := range map[Format]string{
		Tabs:      "ban:1\tcheating\nzoë\tspam, \"twice\" 🙂\n",
		CSV:       "ban:1,cheating\nzoë,\"spam, \"\"twice\"\" 🙂\"\n",
		JSONLines: `{"key":"ban:1","value":"cheating"}` + "\n" + `{"value": "spam, \"twice\" 🙂", "key": "zo\u00eb"}` + "\n",
	} {
		for name, save := range map[string]func(string) string{
			"clean":            func(s string) string { return s },
			"byte order mark":  func(s string) string { return "\uFEFF" + s },
			"CRLF":             func(s string) string { return strings.ReplaceAll(s, "\n", "\r\n") },
			"no final newline": func(s string) string { return strings.TrimSuffix(s, "\n") },
			"blank lines":      func(s string) string { return "\n" + strings.ReplaceAll(s, "\n", "\n  \n\r\n") },
			"UTF-16LE":         utf16(unicode.LittleEndian),
			"UTF-16BE":         utf16(unicode.BigEndian),
		} {
			if got := read(Check{Layout: Layout{Format: format}}, save(clean)); got != `[ban:1=cheating][zoë=spam, "twice" 🙂]` {
				t.Errorf("%s, %s: %s", format, name, got)
			}
		}
	}
}

func TestWhatEachFormatMeans(t *testing.T) {
	literal := func(c Check) Check { c.Literal = true; return c }
	header := func(c Check) Check { c.Header = true; return c }
	largest := strings.Repeat("\x01", kv.MaxValueSize)
	for _, test := range []struct {
		check      Check
		text, want string
	}{
		{asTabs, "", ""},
		{asTabs, "k\t v w \r\n", "[k= v w ]"},
		{asTabs, `a\tb` + "\t" + `\\n\x00\xfF\r\n` + "\n", "[a\tb=\\n\x00\xff\r\n]"},
		{asTabs, "k\told\nk\tnew\nempty\t\n", "[k=old][k=new][empty=]"},
		{asTabs, "k\t{\"a\":\"b\"}\nj\t\"a\" or \"b\"\ni\t\\x22a\"\n", `[k={"a":"b"}][j="a" or "b"][i="a"]`},
		{asTabs, "name\tAda\nmotd\thello\nban:1\tx\n", "[name=Ada][motd=hello][ban:1=x]"},
		{literal(asTabs), "key\tvalue\n\t\n\"k\"\t\xe9\x00\n", "[key=value][=][\"k\"=\xe9\x00]"},
		{header(asTabs), "key\tvalue\nk\tv\n", "[k=v]"},
		{asCSV, "k,\"two\r\nlines\"\n,\n\" j\",C:\\new,,\ni,\n", "[k=two\r\nlines][ j=C:\\new][i=]"},
		{asCSV, "k,v\r\n\r\n\n\"a\r\nb\nc\",\"\n\r\n\r\r\nd\r\"\r\nj,\"e\nf\"\r\n", "[k=v][a\r\nb\nc=\n\r\n\r\r\nd\r][j=e\nf]"},
		{asCSV, "k,v\nk,v\na;b, c\n", "[k=v][k=v][a;b= c]"},
		{literal(asCSV), "k,old\nk,new\n", "[k=old][k=new]"},
		{header(asCSV), "\uFEFFplayer,reason\nk,v\n", "[k=v]"},
		{header(asCSV), "key,value\nrole,user\nk,v\n", "[role=user][k=v]"},
		{header(asCSV), "country,name\nde,Germany\n", "[de=Germany]"},
		{header(asCSV), "Column1,Column2\nban:1,v\n", "[ban:1=v]"},
		{literal(header(asCSV)), "0,1\n7,v\n", "[7=v]"},
		{asJSON, `{"key": 7, "value": 12345678901234567890.50}`, "[7=12345678901234567890.50]"},
		{asJSON, `{"key": "key", "value": "value"}`, "[key=value]"},
		{asJSON, `{"key": "k", "value": "` + strings.Repeat(`\u0001`, len(largest)) + `"}`, "[k=" + largest + "]"},
	} {
		if got := read(test.check, test.text); got != test.want {
			t.Errorf("%.80q as %+v: got %.200q, want %.80q", test.text, test.check, got, test.want)
		}
	}
}

func TestAnInputThatCouldBeMisreadIsRefusedWithItsLineAndCause(t *testing.T) {
	const object = `{"key":"k","value":"v"}` + "\n"
	for _, test := range []struct {
		check Check
		text  string
		line  int
		cause string
	}{
		{asTabs, "\x1f\x8b\x08\x00\t\n", 1, "not UTF-8"},
		{asTabs, "k\x00\t\x00v\x00\n\x00", 1, "not UTF-8"},
		{asTabs, "\uFEFFk\tv\ncaf\xe9\tv\n", 2, "not UTF-8"},
		{asTabs, "Key \tValue\nk\tv\n", 1, "--header"},
		{asTabs, "player\treason\nban:1\tx\nban:2\ty\n", 1, "--header"},
		{asTabs, "Bans of May 2\t\nkey\tvalue\nk\tv\n", 2, "title"},
		{asTabs, "k\tv\n\n\"j\"\tv\n", 3, "quotes"},
		{asTabs, "k\t\"a \"\"b\"\"\"\n", 1, "quotes"},
		{asTabs, "k\tv\n\t\n", 2, "empty row"},
		{asTabs, "k\tv\n\uFEFFj\tv\n", 2, "byte order mark"},
		{asTabs, "k\tv\rj\tv\r", 1, `\r alone`},
		{asTabs, "k\tv\r\r\n", 1, `\r twice`},
		{asTabs, "k v\n", 1, "no tab"},
		{asTabs, "k,v\n", 1, "--format csv"},
		{asTabs, "k\tv\n\\xff\\xfeperch\\xffk\tv\n", 2, "reserved"},
		{asTabs, object, 1, "--format jsonl"},
		{asTabs, "k\tv\tw\n", 1, "other columns"},
		{asTabs, "k\tv\\\n", 1, "backslash"},
		{asTabs, "k\\x4\tv\n", 1, "backslash"},
		{asTabs, "k\t\\xzz\n", 1, "backslash"},
		{asTabs, "perch:log\tv\n", 1, "is the log"},
		{asTabs, "k\t" + strings.Repeat("v", kv.MaxValueSize+1), 1, "may have"},
		{Check{Piped: true}, "k\tv\nj\tv", 2, "cut short"},
		{Check{Layout: Layout{Format: CSV}, Piped: true}, "k,v\nj,v", 2, "cut short"},
		{Check{Layout: Layout{Format: CSV, Header: true}}, "value,key\nv,k\n", 1, "swap"},
		{Check{Layout: Layout{Header: true}}, "ban:9\tx\nban:10\ty\n", 2, "leave out --header"},
		{Check{Layout: Layout{Format: CSV, Header: true}}, "7656119,x\n7656120,y\n", 2, "leave out --header"},
		{Check{Layout: Layout{Format: CSV, Header: true}}, "player,reason\nk,v\nplayer,reason\nj,w\n", 3, "joined"},
		{Check{Layout: Layout{Format: CSV, Header: true}}, "sep=,\nspieler,grund\nban:1,x\n", 1, "title"},
		{Check{Layout: Layout{Format: CSV, Header: true}}, "Bans,2027\nreason,player_id\nx,ban:1\n", 1, "title"},
		{asCSV, "PK\x03\x04\x00\"", 1, "not UTF-8"},
		{asCSV, "\xff\xfek\x00,\x00\x00\xd8v\x00", 1, "broken character"},
		{asCSV, "\"key\",\"value\"\nk,v\n", 1, "--header"},
		{asCSV, "k;v\n", 1, "semicolons"},
		{asCSV, "\"k\";\"v\"\n", 1, "semicolon"},
		{asCSV, "k;1,5\nj;2,5\n", 1, "semicolon"},
		{asCSV, "k\tv\n", 1, "--format tsv"},
		{asCSV, "sep=,\nk,v\n", 1, "note about the file"},
		{asCSV, "k, v\nj,\"w\"\n", 1, "space"},
		{asCSV, "k,\"v\"\rj,w\r", 1, `\r alone`},
		{asCSV, "Bans,\nplayer,reason\nban:1,x\nban:2,y\n", 1, "title"},
		{asCSV, "k,v\nj\u00a0,w\n", 2, "space"},
		{asCSV, "k,v\n,w\n", 2, "no key"},
		{asCSV, "k,\"a\nb\"\nj,spam, twice\n", 3, "quotes around"},
		{asCSV, "k,v\nj,\"open\ni,v\n", 2, "quote"},
		{asCSV, "k,\"open\n" + strings.Repeat(strings.Repeat("v", 1023)+"\n", maxRecord/1024+1), maxRecord/1024 + 1, "never closed"},
		{asCSV, "k,v\nj,v\nk,w\n", 3, "another value on line 1"},
		{asJSON, object + `{"key":"k","value":"w"}`, 2, "another value on line 1"},
		{asJSON, object + `{"key":"j","value":"v","ttl":5}`, 2, "ttl"},
		{asJSON, `{"key":"k","key":"j","value":"v"}`, 1, "twice"},
		{asJSON, object + `{"key":"j"}`, 2, "lacks"},
		{asJSON, `{"key":"k","value":null}`, 1, "as a string"},
		{asJSON, `{"key":"k","value":{"a":1}}`, 1, "as a string"},
		{asJSON, `{"key":"k","value":"\ud800"}`, 1, "broken character"},
		{asJSON, "{\"key\":\"k\",\"value\":\"\xe9\"}", 1, "not UTF-8"},
		{asJSON, `[{"key":"k","value":"v"}]`, 1, "array"},
		{asJSON, object + `{"key":"j","val`, 2, "EOF"},
	} {
		got := read(test.check, test.text)
		if !strings.HasPrefix(got, fmt.Sprintf("line %d: ", test.line)) || !strings.Contains(got, test.cause) {
			t.Errorf("%.60q as %s: got %.300q, want line %d and %q", test.text, test.check.Format, got, test.line, test.cause)
		}
	}
}

func TestARepeatIsFoundAmongMoreKeysThanMemoryHolds(t *testing.T) {
	const keys = 100
	var clean strings.Builder
	for i := range 2 * keys {
		fmt.Fprintf(&clean, "k%d,v\n", i%keys)
	}
	for repeated := range keys + 1 { // the last is a new key
		text := fmt.Sprintf("%sk%d,w\n", clean.String(), repeated)
		open := func() *records { return asCSV.open(strings.NewReader(text)) }
		r := newRepeats()
		r.limit = 64
		_ = open().each(func(rec *record) error {
			r.add(rec)
			return nil
		})
		if err := r.find(open); (err != nil) != (repeated < keys) || r.limit > 64 {
			t.Fatalf("with k%d at the end: %v; the limit is %d", repeated, err, r.limit)
		}
	}
}
