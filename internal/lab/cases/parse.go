package main

import (
	"fmt"
	"regexp"
	"strings"
)

// A benchCase is one cluster and one load. In a file it is the line
//
//	NAME | flags of perch dev | flags of perch bench | a perch command to run first | ...
//
// A line with {a b} in it stands for two cases, NAME/a and NAME/b.
type benchCase struct {
	name       string
	dev, bench []string
	setUp      [][]string
}

var alternatives = regexp.MustCompile(`\{([^{}]+)\}`)

func parseCases(text string) (cases []benchCase, _ error) {
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		if strings.TrimSpace(line) == "" {
			continue
		}
		if strings.Count(line, "|") < 2 {
			return nil, fmt.Errorf("%q is not NAME | flags of perch dev | flags of perch bench", strings.TrimSpace(line))
		}
		name, rest, _ := strings.Cut(line, "|")
		cases = append(cases, expand(strings.TrimSpace(name), rest)...)
	}
	return cases, nil
}

func expand(name, line string) (cases []benchCase) {
	at := alternatives.FindStringSubmatchIndex(line)
	if at == nil {
		var parts [][]string
		for part := range strings.SplitSeq(line, "|") {
			parts = append(parts, strings.Fields(part))
		}
		return []benchCase{{name: name, dev: parts[0], bench: parts[1], setUp: parts[2:]}}
	}
	for _, choice := range strings.Fields(line[at[2]:at[3]]) {
		cases = append(cases, expand(name+"/"+choice, line[:at[0]]+choice+line[at[1]:])...)
	}
	return cases
}
