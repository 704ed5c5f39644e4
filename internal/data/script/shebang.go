package script

import (
	"errors"
	"fmt"
	"strings"
)

// maxShebang bounds a first line that every run of a script must read.
const maxShebang = 1024

// A Shebang is what a first line such as "#!lua flags=no-writes" says about a script.
type Shebang struct {
	Present  bool
	NoWrites bool
}

// CutShebang returns a script's shebang and its code. The code keeps the line break, so that errors count lines as users do.
func CutShebang(source string) (shebang Shebang, code string, err error) {
	if !strings.HasPrefix(source, "#!") {
		return Shebang{}, source, nil
	}
	end := strings.IndexByte(source[:min(len(source), maxShebang)], '\n')
	if end < 0 {
		return Shebang{}, "", errors.New("ERR Invalid script shebang")
	}
	words := strings.Fields(source[:end])
	if engine := words[0][len("#!"):]; !strings.EqualFold(engine, "lua") {
		return Shebang{}, "", fmt.Errorf("ERR Could not find scripting engine '%s'", engine)
	}
	shebang.Present = true
	for _, option := range words[1:] {
		flags, isFlags := strings.CutPrefix(option, "flags=")
		if !isFlags {
			return Shebang{}, "", fmt.Errorf("ERR Unknown lua shebang option: %s", option)
		}
		if err := shebang.addFlags(flags); err != nil {
			return Shebang{}, "", err
		}
	}
	return shebang, source[end:], nil
}

func (s *Shebang) addFlags(flags string) error {
	if flags == "" {
		return nil
	}
	for flag := range strings.SplitSeq(flags, ",") {
		switch flag {
		case "no-writes":
			s.NoWrites = true
		case "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys":
			// Perch has no slots, never reads stale data, and takes no script that may write while its disks are full.
		default:
			return fmt.Errorf("ERR Unexpected flag in script shebang: %s", flag)
		}
	}
	return nil
}
