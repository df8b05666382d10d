package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// overrideReadTimeout is how long the load of an archive waits for a registry that may be unreachable.
const overrideReadTimeout = 10 * time.Second

// confirmOverrides reads each tag whose override has excluded a later relayed record, until ctx ends. The override may
// have ended, and the registry sends nothing to a leader that already has the sequence.
func (c *Coordinator) confirmOverrides(ctx context.Context) {
	checkedSequences := map[protocol.Reference]uint64{}
	for {
		var tag protocol.Reference
		var sequence uint64
		err := c.tagReceived.WaitUntil(ctx, func() bool {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			for tag, sequence = range c.refusedSequences {
				if sequence > max(c.receivedTags[tag].Sequence, checkedSequences[tag]) {
					return true
				}
			}
			return false
		})
		if err != nil {
			return
		}

		if _, err := c.Resolve(ctx, tag); err == nil || IsRefusal(err) {
			checkedSequences[tag] = sequence
		} else if notify.Sleep(ctx, tagRetryInterval) != nil {
			return
		}
	}
}

// RecordOverride records what keeps this site from the version of imported: a pin, a rollout or its rollback. It
// does nothing unless the registry answers within overrideReadTimeout.
func (c *Coordinator) RecordOverride(ctx context.Context, imported protocol.TagRecord) error {
	tag := imported.Reference()
	known := c.Snapshot().Tags[tag]
	resolution := c.resolveByAnyRoute(ctx, tag)
	record, _ := resolution.Record.DecodeUnverified() // It is zero without an answer.
	if record, _ = record.ApplyOverride(c.config.RobotKey); record.Site == "" && !record.MayWithdraw(imported) {
		return nil
	}
	_, err := c.recordResolution(tag, resolution, known)
	return err
}

// resolveByAnyRoute returns the first result of a direct read and one through the leader, or zero.
func (c *Coordinator) resolveByAnyRoute(ctx context.Context, tag protocol.Reference) (first protocol.Resolution) {
	ctx, cancel := context.WithTimeout(ctx, overrideReadTimeout)
	defer cancel()
	var reads sync.WaitGroup
	var setResult sync.Once
	for _, resolve := range []func(context.Context, protocol.Reference) (protocol.Resolution, error){c.resolver.Read, c.resolveThroughLeader} {
		reads.Go(func() {
			for ; ctx.Err() == nil; _ = notify.Sleep(ctx, resolveRetryInterval) {
				if resolution, err := resolve(ctx, tag); err == nil || IsRefusal(err) {
					setResult.Do(func() { first = resolution })
					cancel()
				}
			}
		})
	}
	reads.Wait()
	return first
}
