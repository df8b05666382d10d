package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/detach"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/cluster"
	"github.com/wisp-registry/wisp/internal/registry/dashboard"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// serviceSet describes the open services. lifetime ends when they begin to close.
type serviceSet struct {
	router   *access.Router
	lifetime context.Context
	end      context.CancelFunc
}

// startServices opens the services, and opens them again after each forced recovery: it discards commits and assigns their
// revisions again, which invalidates every cache. ctx bounds only the call.
func (n *Node) startServices(ctx context.Context) error {
	closerCount := len(n.closers)
	if err := n.openServicesWithRetry(ctx); err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var watch sync.WaitGroup
	n.stopEpochWatch = func() { cancel(); watch.Wait() }
	watch.Go(func() {
		for n.member.WaitForEpochChange(ctx, n.epoch) == nil {
			n.logger.Info("opening the services again after a forced quorum")
			if err := errors.Join(n.closeServices(closerCount), n.openServicesWithRetry(ctx)); err != nil {
				n.serveErrors <- fmt.Errorf("open the services after a forced quorum: %w", err)
				return
			}
		}
	})
	return nil
}

// openServicesWithRetry waits through a loss of quorum, which must not end the process.
func (n *Node) openServicesWithRetry(ctx context.Context) error {
	for closerCount := len(n.closers); ; {
		services := &serviceSet{router: access.NewRouter(n.authenticateRequest)}
		err := n.openServices(ctx, services.router)
		if err == nil {
			services.lifetime, services.end = context.WithCancel(context.Background())
			n.services.Store(services)
		}
		if !errors.Is(err, kv.ErrUnavailable) {
			return err
		}
		n.logger.Warn("waiting for metadata", "error", err)
		if err := errors.Join(n.runClosers(closerCount), notify.Sleep(ctx, openRetryInterval)); err != nil {
			return err
		}
	}
}

// closeServices aborts the users of the services, and runs all closers but the first keepCount.
func (n *Node) closeServices(keepCount int) error {
	if services := n.services.Swap(nil); services != nil {
		services.end()
	}
	n.requestLock.Lock()
	defer n.requestLock.Unlock()
	return n.runClosers(keepCount)
}

// holdServices keeps the services open until use returns, or the stream that it detaches ends, and calls abort if they are to close meanwhile.
// It fails with errNotServing unless they are open.
func (n *Node) holdServices(ctx context.Context, use func(*access.Router) error, abort func()) error {
	if !n.requestLock.TryRLock() {
		return errNotServing
	}
	defer detach.CleanUp(ctx, n.requestLock.RUnlock)
	services := n.services.Load()
	if services == nil {
		return errNotServing
	}

	abort = sync.OnceFunc(abort)
	unregister := context.AfterFunc(services.lifetime, abort)
	defer detach.CleanUp(ctx, func() {
		if !unregister() {
			abort() // It must not run after the request's handler has returned.
		}
	})
	return use(services.router)
}

// useServices is holdServices for callers outside the services' own routes.
func (n *Node) useServices(ctx context.Context, use func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return n.holdServices(ctx, func(*access.Router) error { return use(ctx) }, cancel)
}

func (n *Node) dispatchToServices(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithCancel(request.Context())
	defer detach.CleanUp(ctx, cancel)
	err := n.holdServices(ctx, func(router *access.Router) error {
		ctx, cancel := n.cancelOnRevocation(ctx, request)
		defer detach.CleanUp(ctx, cancel)
		ctx, endBarrier := n.withReadBarrier(ctx, request)
		defer endBarrier()
		handler := func(writer http.ResponseWriter, request *http.Request) {
			serveUnlessSlow(n.Packs.WatchDisk(), n.addTrustHeaders(router), writer, request)
		}
		serveUnlessSlow(n.member.WatchSpeed(), http.HandlerFunc(handler), writer, request.WithContext(ctx))
		return nil
	}, func() {
		// The client sees a broken stream, as when the node stops, and repeats its request.
		controller := http.NewResponseController(writer)
		_, _ = controller.SetWriteDeadline(time.Unix(0, 0)), controller.SetReadDeadline(time.Unix(0, 0))
		cancel()
	})
	if err != nil && errors.Is(n.member.GetWaitReason(), cluster.ErrEmptyDirectories) {
		err = cluster.ErrEmptyDirectories
	}
	if err != nil && request.URL.Path == "/v2/" && getToken(request) == "" {
		// Without this challenge, Docker omits its token from all later requests, which may reach other nodes.
		ocihttp.SetCommonHeaders(writer)
		ocihttp.WriteError(writer, ocihttp.Errorf(ocihttp.Unauthorized, "the request has no token"))
	} else if err != nil && !dashboard.WriteFailure(writer, request, err) {
		protocol.WriteError(writer, err)
	}
}
