package export

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
)

// sample pins the format: files of earlier releases must go on passing their checksums.
const sample = `{"perch_export":1,"cluster":"dev","logid":"151234b7ec304577-000000","prefix":"e:","position":7}
{"key":"e:h","type":"hash","value":[["a","1"],["b","2"]]}
{"key":"e:l","type":"list","value":["a","b",""]}
{"key":"e:s","type":"string","value":"hello"}
{"key":"e:set","type":"set","value":["x","y"]}
{"key":"e:z","type":"zset","value":[["c","-1e+300"],["a","1.5"],["b","inf"]]}
{"key":{"base64":"ZTr/"},"type":"string","expires_at_ms":1799571156424,"value":{"base64":"AP4="}}
{"end":true,"keys":6,"checksum":"3fc8acd10601badf"}
`

func readAll(text string) (parts string, err error) {
	r, err := NewReader(strings.NewReader(text))
	for err == nil {
		p, err := r.Next()
		if errors.Is(err, io.EOF) {
			return parts, nil
		} else if err != nil {
			return parts, err
		}
		parts += fmt.Sprintf("%q %s %d %q\n", p.Key, p.Type, p.Deadline, p.Words)
	}
	return "", err
}

func TestAnExportMeansTheSameHoweverItIsSpelled(t *testing.T) {
	want, err := readAll(sample)
	if err != nil || !strings.HasSuffix(want, `"e:\xff" string 1799571156424 ["\x00\xfe"]`+"\n") {
		t.Fatalf("the sample gave %v, and\n%s", err, want)
	}
	for _, change := range [][]string{
		{"\n", "\r\n"}, {"\n", "\n \n\n"}, {`":`, `" : `}, {"hello", `h\u0065llo`}, {`"x"`, `{"base64":"eA=="}`}, {"badf\"}\n", `badf"}`},
		{`"key":"e:s","type":"string"`, `"type":"string","more":false,"key":"e:s"`},
	} {
		if got, err := readAll(strings.ReplaceAll(sample, change[0], change[1])); got != want || err != nil {
			t.Errorf("with %q it gave %v, and\n%s", change, err, got)
		}
	}
}

func TestAnExportThatIsCutAnywhereIsRefused(t *testing.T) {
	for size := range len(sample) - len("\n") {
		_, err := readAll(sample[:size])
		if err == nil || size > strings.Index(sample, "\n") && !errors.Is(err, errCutShort) {
			t.Errorf("%d bytes gave %v", size, err)
		}
		if _, err := Copy(io.Discard, strings.NewReader(sample[:size])); err == nil {
			t.Errorf("a copy of %d bytes has succeeded", size)
		}
	}
	var out bytes.Buffer
	if s, err := Copy(&out, strings.NewReader(sample)); err != nil || s.Keys != 6 || s.Position != 7 || out.String() != sample {
		t.Errorf("a copy of all gave %+v, %v", s, err)
	}
}

func TestAnExportThatIsChangedIsRefusedWithTheCause(t *testing.T) {
	lines := strings.SplitAfter(sample, "\n")
	for _, c := range [][3]string{
		{"hello", "hullo", "edited"},
		{lines[3], "", "edited"},
		{`"position":7`, `"position":8`, "edited"},
		{`"prefix":"e:"`, `"prefix":""`, "edited"},
		{"156424", "156000", "edited"},
		{lines[3], lines[3] + lines[3], `line 5: the key "e:s" follows "e:s"`},
		{lines[7], lines[7] + sample, "line 9: it follows the export's last line"},
		{lines[7], sample, "line 8: another export begins here"},
		{`"e:h"`, `"d"`, "lacks the export's prefix"},
		{`"list"`, `"list","more":true`, `line 4: the line before it says "more"`},
		{`"list"`, `"stream"`, `line 3: its "type"`},
		{`"list"`, `"hash"`, "not that of a hash"},
		{`["x","y"]`, `[]`, "missing or empty"},
		{`["b","2"]`, `["b"]`, "line 2"},
		{`"1.5"`, `"nan"`, "not a score"},
		{`"1.5"`, `1.5`, "put quotes"},
		{`"hello"`, `"hello","ttl":5`, `no field "ttl"`},
		{`"hello"`, `"hello","value":"b"`, "duplicate"},
		{"hello", "h\xe9llo", "UTF-8"},
		{"hello", `\ud800`, "surrogate"},
		{"AP4=", "AP4", "base64"},
		{"1799571156424", "1.8e12", "whole number"},
		{"\n", "\r", "one object on each line"},
		{`"perch_export":1`, `"perch_export":1.0`, "line 1: 1.0 is not a whole number"},
		{`"perch_export":1`, `"perch_export":2`, "newer perch"},
	} {
		if _, err := readAll(strings.ReplaceAll(sample, c[0], c[1])); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q for %q gave %v, want %q", c[1], c[0], err, c[2])
		}
	}
}
