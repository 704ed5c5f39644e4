package main

import (
	"fmt"
	"testing"
)

func TestALineStandsForEveryCombination(t *testing.T) {
	cases, err := parseCases("# none\n\nx | -d {1 2} | -b {p q} | roster pin a: use # why\n")
	if err != nil || len(cases) != 4 {
		t.Fatal(cases, err)
	}
	if got := fmt.Sprint(cases[2]); got != "{x/2/p [-d 2] [-b p] [[roster pin a: use]]}" {
		t.Error(got)
	}
	if _, err := parseCases("x | --reads 1"); err == nil {
		t.Error("a line of two parts was accepted")
	}
	if cases, err := readCases("reads.txt", "^kinds/"); err != nil || len(cases) != 16 {
		t.Error(len(cases), err)
	}
}

func TestSlotsShareNoCore(t *testing.T) {
	slots, err := divideCores("8-24", 32, 2, 2)
	if got := fmt.Sprint(slots); err != nil || got != "[{8-13 14-15} {16-21 22-23}]" {
		t.Error(got, err)
	}
	if _, err := divideCores("", 4, 2, 2); err == nil {
		t.Error("a cluster was left no core")
	}
}
