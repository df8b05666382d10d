package updater

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// firstRecordTimeout lets the first record of an existing tag arrive by itself, which costs no request.
const firstRecordTimeout = 5 * time.Second

// explainMissingTag publishes why the robot has no record of tag, until the returned function is called. A session sends
// nothing for a tag that does not exist, or that the robot may not read.
func (u *Updater) explainMissingTag(ctx context.Context, tag protocol.Reference) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for notify.Sleep(ctx, firstRecordTimeout) == nil {
			if u.coordinator.Snapshot().View.GetTagHoldReason() != "" {
				continue // The registry would refuse the read only until the hold ends.
			}
			_, err := u.coordinator.Resolve(ctx, tag)
			if !coordinator.IsRefusal(err) {
				continue
			}

			if protocol.HasCode(err, protocol.CodeNotFound) {
				err = fmt.Errorf("tag %s does not exist", tag)
			}
			u.publishFollowFailure(tag, err.Error())
			<-ctx.Done()
			u.publishFollowFailure(tag, "")
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}
