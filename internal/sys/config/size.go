package config

import (
	"errors"
	"strings"

	"github.com/dustin/go-humanize"
)

// ParseSize reads a number of bytes, such as 1.5GiB. Every size in a setting or a flag is read by it.
//
// It refuses a comma, which marks decimals to some and thousands to others. The library would drop it.
func ParseSize(text string) (uint64, error) {
	if strings.Contains(text, ",") {
		return 0, errors.New("a size has no comma")
	}
	return humanize.ParseBytes(text)
}
