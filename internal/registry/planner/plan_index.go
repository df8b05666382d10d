package planner

import (
	"context"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// planIndex knows which objects the registry has recorded as plans. A pushed file can have the same format, and name
// any object as its recipe. It is safe for concurrent use.
type planIndex struct {
	artifacts *kv.Mirror[artifact]

	mutex sync.RWMutex
	// readers has the artifact.Readers of each plan. It only grows, because a site may pin a plan just after its record expired.
	readers map[object.Digest][]protocol.RepositoryPatterns
	// recordKeys has the key of the latest record of each plan.
	recordKeys map[object.Digest]string
}

func newPlanIndex(ctx context.Context, table *kv.Table[artifact]) (_ *planIndex, err error) {
	x := &planIndex{readers: map[object.Digest][]protocol.RepositoryPatterns{}, recordKeys: map[object.Digest]string{}}
	if x.artifacts, err = kv.NewMirror(ctx, table); err != nil {
		return nil, err
	}
	x.artifacts.Observe(x.addArtifact)
	return x, nil
}

func (x *planIndex) addArtifact(record kv.Record[artifact]) {
	if record.Value.Plan.IsZero() {
		return
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	readers := x.readers[record.Value.Plan]
	for _, patterns := range record.Value.Readers {
		readers = addReader(readers, patterns)
	}
	x.readers[record.Value.Plan], x.recordKeys[record.Value.Plan] = readers, record.Key
}

func addReader(readers []protocol.RepositoryPatterns, patterns protocol.RepositoryPatterns) []protocol.RepositoryPatterns {
	if slices.ContainsFunc(readers, patterns.Includes) {
		return readers
	}
	return append(readers, patterns)
}

func (x *planIndex) hasPlan(id object.Digest) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	_, found := x.readers[id]
	return found
}

// hasPart reports whether part is the recorded result of the job with jobKey. It may miss the latest records.
func (x *planIndex) hasPart(jobKey, part object.Digest) bool {
	record := x.artifacts.Get(jobKey.Hex())
	return record.Exists() && record.Value.Part.Digest == part
}

// hasRecords reports whether each of the jobs with keys has a result. It may miss the latest records.
func (x *planIndex) hasRecords(keys []object.Digest) bool {
	return !slices.ContainsFunc(keys, func(key object.Digest) bool { return !x.artifacts.Get(key.Hex()).Exists() })
}

func (x *planIndex) getRecordKey(id object.Digest) string {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.recordKeys[id]
}

// hasReader reports whether patterns cover one of the artifact.Readers of the plan id.
func (x *planIndex) hasReader(id object.Digest, patterns protocol.RepositoryPatterns) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.ContainsFunc(x.readers[id], patterns.Includes)
}

// checkCurrent evaluates condition, which reads x, linearizably. It does no I/O if condition already holds.
func (x *planIndex) checkCurrent(ctx context.Context, condition func() bool) (bool, error) {
	if condition() {
		return true, nil
	}
	err := x.artifacts.Sync(ctx)
	return condition(), err
}
