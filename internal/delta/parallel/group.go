package parallel

import (
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Group is an errgroup.Group whose Wait repeats the panic of a task, so that its caller can recover.
type Group struct {
	errgroup.Group
	panicValue atomic.Pointer[any]
}

// Go calls task in a new goroutine.
func (g *Group) Go(task func() error) {
	g.Group.Go(func() (err error) {
		if value := catchPanic(func() { err = task() }); value != nil {
			g.panicValue.Store(&value)
		}
		return err
	})
}

// Wait returns the first error, once all tasks have ended.
func (g *Group) Wait() error {
	err := g.Group.Wait()
	if value := g.panicValue.Load(); value != nil {
		panic(*value)
	}
	return err
}
