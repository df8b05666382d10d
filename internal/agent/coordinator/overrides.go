package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/wisp-registry/wisp/internal/notify"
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

// RecordOverride records the pin or rollout that gives this site its own version of tag, if there is one and the
// registry answers within overrideReadTimeout.
func (c *Coordinator) RecordOverride(ctx context.Context, tag protocol.Reference) error {
	ctx, cancel := context.WithTimeout(ctx, overrideReadTimeout)
	defer cancel()
	known := c.Snapshot().Tags[tag]
	resolution, readErr := c.resolveThroughLeader(ctx, tag)
	record, err := resolution.Record.DecodeUnverified()
	if hasOverride := errors.Join(readErr, err) == nil && record.Site != ""; !hasOverride {
		return nil
	}
	_, err = c.recordResolution(tag, resolution, known)
	return err
}
