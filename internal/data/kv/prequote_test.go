package kv

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/perchdb/perch/internal/machine"
)

func TestAnEarlyEstimateIsTheOneThatTheLoopWouldMake(t *testing.T) {
	writer := newLogWriter(t, rand.New(rand.NewPCG(1, 3)))
	for len(writer.log) < 2000 {
		writer.step()
	}
	early := 0
	for _, entry := range writer.log {
		q := writer.Quote(bytes.Clone(entry.command)).(*quote)
		if !q.early.Known {
			continue
		}
		early++
		got := q.Estimate(machine.Glance)
		q.early = machine.Estimate{}
		if want := q.Estimate(machine.Thorough); !reflect.DeepEqual(got, want) {
			t.Fatalf("%.200q has the early estimate %+v, and the later one %+v", entry.command, got, want)
		}
	}
	if early < 100 {
		t.Errorf("only %d commands had an early estimate", early)
	}
}
