package bulk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

const jsonExample = `write one object on each line, such as {"key": "ban:42", "value": "cheating"}`

// A jsonDecoder reads JSON Lines. It refuses any field that it would otherwise lose, such as a lifetime.
type jsonDecoder struct {
	objects *json.Decoder
	object  struct {
		Key   jsonField `json:"key"`
		Value jsonField `json:"value"`
	}
}

func newJSONDecoder(l *lines) *jsonDecoder {
	d := &jsonDecoder{objects: json.NewDecoder(l)}
	d.objects.DisallowUnknownFields()
	return d
}

func (d *jsonDecoder) decode(rec *record) error {
	key, value := &d.object.Key, &d.object.Value
	key.isSet = false
	value.isSet = false
	err := d.objects.Decode(&d.object)
	if other, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		err = fmt.Errorf("a JSON %s ends here, and not an object", other.Value)
	}
	switch {
	case err == io.EOF, errors.Is(err, errNotText), errors.Is(err, errHalfCharacter), errors.Is(err, errFileChanged):
		return err
	case err != nil:
		return fmt.Errorf("%w; %s", err, jsonExample)
	case !key.isSet, !value.isSet:
		return errors.New(`it lacks "key" or "value"; ` + jsonExample)
	}
	rec.key = key.text
	rec.value = value.text
	return nil
}

// A jsonField is a string, or a number with its digits as they are written.
type jsonField struct {
	text  []byte
	isSet bool
}

func (f *jsonField) UnmarshalJSON(raw []byte) error {
	if f.isSet {
		return errors.New(`it has "key" or "value" twice`)
	}
	f.isSet = true
	switch raw[0] {
	case '"':
		var text string
		err := json.Unmarshal(raw, &text)
		if strings.ContainsRune(text, utf8.RuneError) && escapesHalfAPair(raw) {
			return errHalfCharacter
		}
		f.text = append(f.text[:0], text...)
		return err
	case '{', '[', 't', 'f', 'n':
		return fmt.Errorf("%.60s is neither a string nor a number, and could be stored in several ways: give it as a string", raw)
	}
	f.text = append(f.text[:0], raw...)
	return nil
}

// jsonEscape matches a whole surrogate pair, or else half of one, or else the start of any other escape.
var jsonEscape = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|\\ud[89a-f]..|\\.`)

// escapesHalfAPair finds what encoding/json turns into U+FFFD without an error.
func escapesHalfAPair(raw []byte) bool {
	return slices.ContainsFunc(jsonEscape.FindAll(raw, -1), func(escape []byte) bool { return len(escape) == len(`\ud800`) })
}
