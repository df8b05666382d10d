package replica

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	pingInterval = 250 * time.Millisecond
	pingTimeout  = 1500 * time.Millisecond
)

// ErrUnresponsive ends the requests to a node that has missed a ping. The node may still be working on them.
var ErrUnresponsive = errors.New("the node does not answer pings")

// failureDetector distinguishes a slow request from a paused or partitioned node. It pings the node continuously.
// If a ping times out, it cancels all requests, and refuses new ones until a ping succeeds. An outage thus delays
// callers until at most pingInterval + pingTimeout after its start, however many nodes a request passes through.
// A node that refuses connections delays no request, so it is tried by every request and used as soon as it returns.
type failureDetector struct {
	lifetime context.Context
	ping     func(context.Context) error
	period   atomic.Pointer[responsivePeriod]
}

// responsivePeriod is a context that ends when the node is found unresponsive.
type responsivePeriod struct {
	context.Context
	end context.CancelFunc
}

func newFailureDetector(lifetime context.Context, ping func(context.Context) error) *failureDetector {
	d := &failureDetector{lifetime: lifetime, ping: ping}
	d.startPeriod()
	go func() {
		for notify.Sleep(lifetime, pingInterval) == nil {
			d.probeNode()
		}
	}()
	return d
}

// IsResponsive implements Node.
func (d *failureDetector) IsResponsive() bool { return d.period.Load().Err() == nil }

// RunRequest calls send with a context that ends after timeout or when the node is found unresponsive.
func (d *failureDetector) RunRequest(ctx context.Context, timeout time.Duration, send func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return d.runWhileResponsive(ctx, send)
}

// runTransfer is RunRequest with a timeout that starts again whenever send calls restartTimeout.
func (d *failureDetector) runTransfer(ctx context.Context, timeout time.Duration, send func(_ context.Context, restartTimeout func()) error) error {
	transferContext, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	err := d.runWhileResponsive(transferContext, func(ctx context.Context) error { return send(ctx, func() { timer.Reset(timeout) }) })
	if errors.Is(err, context.Canceled) && transferContext.Err() != nil {
		return cmp.Or(ctx.Err(), context.DeadlineExceeded)
	}
	return err
}

func (d *failureDetector) runWhileResponsive(ctx context.Context, send func(context.Context) error) error {
	period := d.period.Load()
	if period.Err() != nil {
		return ErrUnresponsive
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(period, cancel)()
	switch err := send(ctx); {
	case err != nil && period.Err() != nil:
		return ErrUnresponsive
	case err != nil && ctx.Err() != nil:
		// err may be the cause of ctx, which callers could mistake for the node's answer.
		return ctx.Err()
	default:
		return err
	}
}

// probeNode pings the node. After a timeout it pings until the node recovers.
func (d *failureDetector) probeNode() {
	if !errors.Is(d.pingWithTimeout(), context.DeadlineExceeded) {
		return
	}
	d.period.Load().end()
	for d.pingWithTimeout() != nil {
		if notify.Sleep(d.lifetime, pingInterval) != nil {
			return
		}
	}
	d.startPeriod()
}

func (d *failureDetector) pingWithTimeout() error {
	ctx, cancel := context.WithTimeout(d.lifetime, pingTimeout)
	defer cancel()
	return d.ping(ctx)
}

func (d *failureDetector) startPeriod() {
	ctx, end := context.WithCancel(d.lifetime)
	d.period.Store(&responsivePeriod{ctx, end})
}
