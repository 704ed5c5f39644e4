package main

import (
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
)

// usableCores returns the numbers of the cores that jobs can be given. Only Linux has any.
func usableCores() (cores []int) {
	status, _ := os.ReadFile("/proc/self/status") // without it, nothing matches
	match := regexp.MustCompile(`Cpus_allowed:\s*(\S+)`).FindSubmatch(status)
	if match == nil {
		return nil
	}
	mask, _ := new(big.Int).SetString(strings.ReplaceAll(string(match[1]), ",", ""), 16)
	for core := range mask.BitLen() {
		if mask.Bit(core) == 1 {
			cores = append(cores, core)
		}
	}
	// A container may see more cores than its quota lets it use.
	return cores[:min(len(cores), runtime.GOMAXPROCS(0))]
}

func onCores(cores []int, command []string) []string {
	return append([]string{"taskset", "-c", coreList(cores)}, command...)
}

// moveTree puts a process and its descendants on some cores.
// It ignores errors, since any of them may end meanwhile.
func moveTree(pid int, cores []int) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid))
	_ = exec.Command("taskset", "-a", "-p", "-c", coreList(cores), strconv.Itoa(pid)).Run()
	for _, thread := range threads {
		children, _ := os.ReadFile(filepath.Join(thread, "children"))
		for child := range strings.FieldsSeq(string(children)) {
			if pid, err := strconv.Atoi(child); err == nil {
				moveTree(pid, cores)
			}
		}
	}
}

func coreList(cores []int) string {
	var numbers []string
	for _, core := range cores {
		numbers = append(numbers, strconv.Itoa(core))
	}
	return strings.Join(numbers, ",")
}
