package coordinator

import (
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
)

// diskTimeout is the duration of a small synced write after which the disk counts as hung.
const diskTimeout = 6 * time.Second

// WatchDiskWrite publishes the change that setFailure makes, unless stop is called within diskTimeout.
// setFailure does not run after stop has returned.
func (c *Coordinator) WatchDiskWrite(setFailure func(self *site.Member, reason string)) (stop func()) {
	published := make(chan struct{})
	timer := time.AfterFunc(diskTimeout, func() {
		defer close(published)
		c.Publish(func(self *site.Member) {
			setFailure(self, fmt.Sprintf("the disk has not completed a write within %s", diskTimeout))
		})
	})
	return func() {
		if !timer.Stop() {
			<-published
		}
	}
}
