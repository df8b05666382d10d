// Package parallel shortens the encoding of one large file, for which sites may be waiting.
package parallel

import (
	"runtime"
	"runtime/debug"
	"sync"
)

// workerSlots limits the additional goroutines of the process, so that many encoders do not delay its requests.
var workerSlots = make(chan struct{}, min(runtime.GOMAXPROCS(0)-1, 8))

// RunTasks calls all tasks, concurrently if there are free slots. It repeats a task's panic in the caller.
func RunTasks(tasks ...func()) {
	panics := make([]any, len(tasks))
	var workers sync.WaitGroup
	for index, task := range tasks {
		runTask := func() { panics[index] = catchPanic(task) }
		if index < len(tasks)-1 && tryAcquireSlot() {
			workers.Go(func() {
				runTask()
				<-workerSlots
			})
		} else {
			runTask()
		}
	}
	workers.Wait()
	for _, value := range panics {
		if value != nil {
			panic(value)
		}
	}
}

// catchPanic returns the panic of task, or its fault on a mapped file, or nil.
func catchPanic(task func()) (value any) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { value = recover() }()
	task()
	return nil
}

func tryAcquireSlot() bool {
	select {
	case workerSlots <- struct{}{}:
		return true
	default:
		return false
	}
}
