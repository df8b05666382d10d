package workload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

// worker is one sequential client of a Registry.
type worker struct {
	*Registry
	name      string
	random    *rand.Rand
	nodeIndex int
	// commandEndpoint, unless empty, is the only endpoint of the worker's pushes and collections.
	commandEndpoint string
}

func (r *Registry) newWorker(name string, index int) *worker {
	return &worker{Registry: r, name: name, random: NewRandom(r.Seed, name), nodeIndex: index % len(r.endpoints)}
}

func (w *worker) selectNextNode() { w.nodeIndex = (w.nodeIndex + 1) % len(w.endpoints) }

func (w *worker) getNodeName() string { return fmt.Sprintf("node%d", w.nodeIndex+1) }

func (w *worker) selectCommandNode(nodeIndex int) { w.commandEndpoint = w.endpoints[nodeIndex] }

// getCommandClient returns Admin, limited to commandEndpoint.
func (w *worker) getCommandClient() testbed.Client {
	if w.commandEndpoint == "" {
		return w.Admin
	}
	return w.Admin.WithEnvironment("WISP_REGISTRY=" + w.commandEndpoint)
}

func (w *worker) recordCall(operation history.Operation, call func(*history.Operation) error) history.Operation {
	operation.Client = w.name
	return recordCall(w.Recorder, operation, call)
}

// recordRequest is recordCall for a call that ends on the worker's current node.
func (w *worker) recordRequest(operation history.Operation, call func(*history.Operation) error) history.Operation {
	return w.recordCall(operation, func(operation *history.Operation) error {
		err := call(operation)
		operation.Node = w.getNodeName()
		return err
	})
}

// repeatUntilSuccess records a recovery. A client whose operations may fail calls it at its end, so that a
// run cannot pass because all of them failed.
func (w *worker) repeatUntilSuccess(ctx context.Context, call func(context.Context) history.Operation) error {
	recovery := history.Operation{Kind: history.KindRecovery, Client: w.name}
	return RecordWait(ctx, w.Recorder, recovery, func(ctx context.Context) error { return getFailure(call(ctx)) })
}

func (w *worker) runCollector(ctx, load context.Context) error {
	err := RepeatUntilDone(load, w.random, 4*time.Second, func() error {
		w.collectGarbage(ctx)
		return nil
	})
	return cmp.Or(err, w.repeatUntilSuccess(ctx, w.collectGarbage))
}

func (w *worker) collectGarbage(ctx context.Context) history.Operation {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	return w.recordCall(history.Operation{Kind: history.KindCollect}, func(*history.Operation) error {
		_, err := w.getCommandClient().RunCommand(ctx, "gc")
		return err
	})
}
