package planner

import (
	"context"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
)

// taskGroup tracks computations that outlive the request that started them.
type taskGroup struct {
	lifetime context.Context
	cancel   context.CancelFunc
	// running is read-locked by each task.
	running sync.RWMutex
}

func newTaskGroup() *taskGroup {
	lifetime, cancel := context.WithCancel(context.Background())
	return &taskGroup{lifetime: lifetime, cancel: cancel}
}

// runTask returns a panic of task as an error, because singleflight would end the process.
func (g *taskGroup) runTask(task func(context.Context) (any, error)) (_ any, err error) {
	defer bundle.RecoverPanic(&err)
	if !g.running.TryRLock() {
		return nil, context.Canceled
	}
	defer g.running.RUnlock()
	return task(g.lifetime)
}

// startTask runs task in the background, unless the group has stopped.
func (g *taskGroup) startTask(task func(context.Context)) {
	go g.runTask(func(ctx context.Context) (any, error) { //nolint:errcheck // A task reports its own errors.
		task(ctx)
		return nil, ctx.Err()
	})
}

// stopTasks keeps the write lock, so that no later task starts.
func (g *taskGroup) stopTasks() {
	g.cancel()
	g.running.Lock()
}

// cache holds immutable values up to a total size, and loads each missing value once for all callers. A load
// continues when its callers cancel, so that a retry finds its result.
type cache[Value any] struct {
	tasks       *taskGroup
	loads       singleflight.Group
	measureSize func(Value) int

	mutex    sync.Mutex
	values   *simplelru.LRU[object.Digest, Value]
	freeSize int
}

func newCache[Value any](tasks *taskGroup, capacity int, measureSize func(Value) int) *cache[Value] {
	values, _ := simplelru.NewLRU[object.Digest, Value](math.MaxInt, nil) // Only a count below 1 is an error.
	return &cache[Value]{tasks: tasks, measureSize: measureSize, values: values, freeSize: capacity}
}

func (c *cache[Value]) getValue(ctx context.Context, key object.Digest, load func(context.Context) (Value, error)) (Value, error) {
	value, found := c.findValue(key)
	if found {
		return value, nil
	}
	select {
	case result := <-c.startLoad(key, load):
		value, _ = result.Val.(Value)
		return value, result.Err
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}

// startLoad loads key in the background unless it is cached or loading.
func (c *cache[Value]) startLoad(key object.Digest, load func(context.Context) (Value, error)) <-chan singleflight.Result {
	return c.loads.DoChan(string(key[:]), func() (any, error) {
		if value, found := c.findValue(key); found {
			return value, nil
		}
		return c.tasks.runTask(func(ctx context.Context) (any, error) {
			value, err := load(ctx)
			if err == nil {
				c.addValue(key, value)
			}
			return value, err
		})
	})
}

func (c *cache[Value]) findValue(key object.Digest) (Value, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.values.Get(key)
}

func (c *cache[Value]) addValue(key object.Digest, value Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.values.Contains(key) {
		return
	}
	for c.freeSize -= c.measureSize(value); c.freeSize < 0 && c.values.Len() > 0; {
		_, oldest, _ := c.values.RemoveOldest()
		c.freeSize += c.measureSize(oldest)
	}
	c.values.Add(key, value)
}

func (c *cache[Value]) removeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, value := range c.values.Values() {
		c.freeSize += c.measureSize(value)
	}
	c.values.Purge()
}
