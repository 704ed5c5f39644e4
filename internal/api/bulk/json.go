package bulk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"
)

const jsonExample = `write one object on each line, such as {"key": "ban:42", "value": "cheating"}`

var errHalfCharacter = errors.New("it has a broken character, half of a UTF-16 pair, as when text is cut within an emoji: mend or remove it")

// A jsonDecoder reads JSON Lines. It refuses any field that it would otherwise lose, such as a lifetime.
type jsonDecoder struct {
	tokens     *jsontext.Decoder
	name       []byte
	key, value jsonField
}

// A jsonField is a string, or a number with its digits as they are written.
type jsonField struct {
	text  []byte
	isSet bool
}

func newJSONDecoder(l *lines) *jsonDecoder {
	// It finds both of these itself, with plainer messages.
	return &jsonDecoder{tokens: jsontext.NewDecoder(l, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))}
}

func (d *jsonDecoder) decode(rec *record) error {
	d.key.isSet, d.value.isSet = false, false
	err := d.readObject()
	for _, plain := range []error{errNotText, errHalfCharacter, errFileChanged} {
		if errors.Is(err, plain) {
			return plain
		}
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("%w; %s", syntax.Err, jsonExample)
	}
	switch {
	case err == io.EOF:
		return err
	case err != nil:
		return fmt.Errorf("%w; %s", err, jsonExample)
	case !d.key.isSet, !d.value.isSet:
		return errors.New(`it lacks "key" or "value"; ` + jsonExample)
	}
	rec.key, rec.value = d.key.text, d.value.text
	return nil
}

func (d *jsonDecoder) readObject() error {
	switch start, err := d.tokens.ReadToken(); {
	case err != nil:
		return err
	case start.Kind() == '[':
		return errors.New("a JSON array begins here, and not an object")
	case start.Kind() != '{':
		return fmt.Errorf("%.60q is not an object", start.String())
	}
	for d.tokens.PeekKind() != '}' {
		field, err := d.readName()
		if err == nil {
			err = field.read(d.tokens)
		}
		if err != nil {
			return err
		}
	}
	_, err := d.tokens.ReadToken()
	return err
}

func (d *jsonDecoder) readName() (*jsonField, error) {
	raw, err := d.tokens.ReadValue()
	if err != nil {
		return nil, err
	}
	d.name, err = jsontext.AppendUnquote(d.name[:0], raw)
	switch {
	case bytes.EqualFold(d.name, []byte("key")):
		return &d.key, nil
	case bytes.EqualFold(d.name, []byte("value")):
		return &d.value, nil
	case string(d.name) == "type":
		return nil, errors.New(`only a file of perch export may have "type", and this one lacks the first line of that`)
	case string(d.name) == "perch_export":
		return nil, errors.New("a file of perch export must have its first object on one line, with nothing before it")
	}
	return nil, cmp.Or(err, fmt.Errorf("unknown field %.60q", d.name))
}

func (f *jsonField) read(tokens *jsontext.Decoder) error {
	raw, err := tokens.ReadValue()
	switch {
	case err != nil:
		return err
	case f.isSet:
		return errors.New(`it has "key" or "value" twice`)
	case raw.Kind() == '0':
		f.text = append(f.text[:0], raw...)
	case raw.Kind() != '"':
		return fmt.Errorf("%.60s is neither a string nor a number, and could be stored in several ways: give it as a string", raw)
	default:
		if f.text, err = jsontext.AppendUnquote(f.text[:0], raw); err != nil {
			return errHalfCharacter // The line is UTF-8, so an escape is at fault.
		}
	}
	f.isSet = true
	return nil
}
