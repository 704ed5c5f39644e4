package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/perchdb/perch/examples/mirror/model"
)

// A folder has each export as POSITION.jsonl, and the entries that followed it as POSITION.feed, one on each line.
// A warehouse would keep them in tables, and save its position in the same transaction.
type folder string

var errNoExport = errors.New("the folder has no export from that far back")

// An entry is one of the feed's. A bookmark has only its position.
type entry struct {
	Position, Time, Closed int64
	User                   string
	Effects                []byte
}

// A header is the first line of an export.
type header struct {
	LogID, Prefix    string
	Position, Closed int64
}

// A snapshot is the keys after an export and some entries.
type snapshot struct {
	header
	keys   model.Keys
	closed int64

	known    int64 // the position through which it has missed no entry
	feedSize int64 // of the whole lines in its file
}

func (s *snapshot) apply(e entry) error {
	for _, effect := range model.Split(string(e.Effects)) {
		if err := s.keys.Apply(effect); err != nil {
			return err
		}
	}
	s.known, s.closed = e.Position, cmp.Or(e.Closed, s.closed)
	return nil
}

func (f folder) path(position int64, ending string) string {
	return filepath.Join(string(f), fmt.Sprintf("%020d.%s", position, ending))
}

// load returns the keys as of a position, or as near to it as the folder goes.
func (f folder) load(position int64) (*snapshot, error) {
	exports, _ := filepath.Glob(filepath.Join(string(f), "[0-9]*.jsonl"))
	exports = slices.DeleteFunc(exports, func(path string) bool { return path > f.path(position, "jsonl") })
	if len(exports) == 0 {
		return nil, errNoExport
	}
	s, err := readExport(exports[len(exports)-1])
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(f.path(s.Position, "feed"), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) { // A crash may have left part of a line.
			return s, nil
		}
		var e entry
		if err = cmp.Or(err, json.Unmarshal(line, &e)); err != nil {
			return nil, err
		}
		if e.Position > position {
			s.known = position
			return s, nil
		}
		if err := s.apply(e); errors.Is(err, model.ErrReload) && position == math.MaxInt64 {
			return nil, errNoExport
		} else if err != nil {
			return nil, err
		}
		s.feedSize += int64(len(line))
	}
}

func (f folder) append(s *snapshot, entries []entry) error {
	var lines []byte
	for _, e := range entries {
		line, _ := json.Marshal(e) // It has nothing that can fail.
		lines = append(append(lines, line...), '\n')
	}
	file, err := os.OpenFile(f.path(s.Position, "feed"), os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	if err = file.Truncate(s.feedSize); err == nil {
		_, err = file.Write(lines)
	}
	s.feedSize += int64(len(lines))
	return cmp.Or(err, file.Sync(), file.Close())
}

// addExport takes a function that makes the file.
func (f folder) addExport(write func(path string) error) error {
	scratch := filepath.Join(string(f), "new")
	if err := cmp.Or(os.RemoveAll(scratch), os.MkdirAll(scratch, 0o700)); err != nil {
		return err
	}
	path := filepath.Join(scratch, fmt.Sprint(os.Getpid(), ".jsonl")) // A killed run's export may still be going on.
	if err := write(path); err != nil {
		return err
	}
	s, err := readExport(path)
	if err != nil {
		return err
	}
	return os.Rename(path, f.path(s.Position, "jsonl"))
}

// A word is a string of an export, which is in Base64 unless it is UTF-8.
type word string

func (w *word) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		return json.Unmarshal(text, (*string)(w))
	}
	var encoded struct{ Base64 []byte }
	err := json.Unmarshal(text, &encoded)
	*w = word(encoded.Base64)
	return err
}

// An exportLine has a key, or a part of one, unless it is the last.
type exportLine struct {
	Key      word
	Type     string
	Deadline int64 `json:"expires_at_ms"`
	Value    json.RawMessage
	End      bool
}

func readExport(path string) (*snapshot, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	s, lines := &snapshot{keys: model.Keys{}}, json.NewDecoder(file)
	for err = lines.Decode(&s.header); err == nil; {
		var line exportLine
		if err = lines.Decode(&line); line.End {
			s.known, s.closed = s.Position, s.Closed
			return s, nil
		} else if err == nil {
			err = line.addTo(s.keys)
		}
	}
	return nil, fmt.Errorf("%s is not a whole export: %w", path, err)
}

func (l *exportLine) addTo(keys model.Keys) error {
	v := cmp.Or(keys[string(l.Key)], &model.Value{Type: l.Type, Items: map[string]string{}, Deadline: l.Deadline})
	keys[string(l.Key)] = v
	var words []word
	var pairs [][2]word
	into := map[string]any{"string": (*word)(&v.Text), "list": &words, "set": &words, "hash": &pairs, "zset": &pairs}
	err := json.Unmarshal(l.Value, into[l.Type])
	for _, pair := range pairs {
		v.Items[string(pair[0])] = string(pair[1])
	}
	for _, w := range words {
		if l.Type == "list" {
			v.Elements = append(v.Elements, string(w))
		} else {
			v.Items[string(w)] = ""
		}
	}
	return err
}
