package notify

import (
	"context"
	"time"
)

// timeoutInterval is the most that one pause of the process uses of a timeout.
const timeoutInterval = 250 * time.Millisecond

// WithPausableTimeout is context.WithTimeout that does not count the time during which this process is stopped.
func WithPausableTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for timeout > 0 && Sleep(ctx, min(timeout, timeoutInterval)) == nil {
			timeout -= timeoutInterval
		}
	}()
	return ctx, cancel
}
