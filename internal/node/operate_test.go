package node

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/queue"
)

// A backup's barrier is a command, so the applier answers it.
func TestAnOperatorsAnswerWaitsForTheLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &loop{bell: queue.NewBell(), applier: &applier{Applier: apply.New(apply.Config{})}}
		l.tasks = queue.New[func()](maxTasks, l.bell)
		var answer machine.Done
		var operator sync.WaitGroup
		operator.Go(func() {
			if err := l.Operate(t.Context(), func(_ *replica.Replica, done machine.Done) { answer = done }); err != nil {
				t.Error(err)
			}
		})
		<-l.bell
		l.tasks.Take(nil, maxTasks)[0]()

		if answer(nil, nil); len(l.afterPublish) > 0 {
			t.Error("the answer changed what belongs to the loop")
		}
		l.applier.Hear()
		l.afterPublish[0]()
		operator.Wait()
	})
}
