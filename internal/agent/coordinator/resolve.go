package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/base/batch"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// resolveTimeout covers a change of leader and a read.
	resolveTimeout       = 25 * time.Second
	resolveRetryInterval = 500 * time.Millisecond
)

// resolveRoute asks the site leader for protocol.Resolve.
var resolveRoute = protocol.NewRoute[protocol.Reference, protocol.Resolution]("site/resolve", "")

type resolver = batch.Reader[protocol.Reference, protocol.Resolution]

func newResolver(config Config) *resolver {
	return batch.NewReader(func(ctx context.Context, reference protocol.Reference) (protocol.Resolution, error) {
		ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
		defer cancel()
		if config.SiteRegistry != nil && reference.IsTag() {
			// The robot's token may be revoked.
			if resolution, err := client.Call(ctx, config.SiteRegistry, protocol.Resolve, reference); !IsRefusal(err) {
				return resolution, err
			}
		}
		return client.Call(ctx, config.Registry, protocol.Resolve, reference)
	})
}

// IsRefusal reports whether err is a definite answer of the registry, which a retry does not change.
func IsRefusal(err error) bool {
	return errors.As(err, new(*protocol.Error)) && !protocol.IsRetryable(err) && !protocol.HasCode(err, protocol.CodeStaleEpoch)
}

// Resolve makes a linearizable read of reference through the site leader. The read starts after the call.
func (c *Coordinator) Resolve(ctx context.Context, reference protocol.Reference) (Release, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, resolveTimeout, fmt.Errorf("no answer within %s", resolveTimeout))
	defer cancel()
	known := c.Snapshot().Tags[reference]
	var lastFailure string
	for {
		resolution, err := c.resolveThroughLeader(ctx, reference)
		switch {
		case err == nil:
			return c.recordResolution(reference, resolution, known)
		case IsRefusal(err) || c.config.Mesh == nil:
			return Release{}, fmt.Errorf("resolve %s: %w", reference, err)
		case ctx.Err() == nil:
			lastFailure = err.Error()
		}
		if err := notify.Sleep(ctx, resolveRetryInterval); err != nil {
			reason := cmp.Or(c.Snapshot().Decision.StallReason, lastFailure, "the registry is unreachable")
			return Release{}, protocol.Errorf(protocol.CodeUnavailable, "resolve %s: %w: %s", reference, err, reason)
		}
	}
}

func (c *Coordinator) resolveThroughLeader(ctx context.Context, reference protocol.Reference) (protocol.Resolution, error) {
	var leader site.Member
	snapshot, err := c.WaitUntil(ctx, func(snapshot Snapshot) (found bool) {
		leader, found = snapshot.View.FindLeader()
		return found
	})
	if err != nil {
		return protocol.Resolution{}, err
	}
	if leader.Name == snapshot.View[0].Name {
		return c.resolver.Read(ctx, reference)
	}
	return peer.Call(ctx, c.config.Mesh, leader.Name, resolveRoute, reference)
}

func (c *Coordinator) serveResolve(ctx context.Context, reference protocol.Reference) (protocol.Resolution, error) {
	if self := c.Snapshot().View[0]; self.Lease.Role != site.RoleLeader {
		return protocol.Resolution{}, protocol.Errorf(protocol.CodeUnavailable, "robot %s is not the site leader", self.Name)
	}
	resolution, err := c.resolver.Read(ctx, reference)
	if err == nil && reference.IsTag() {
		err = c.checkRecipient(peer.GetCaller(ctx).Name, resolution)
	}
	if err != nil {
		return protocol.Resolution{}, err
	}
	return resolution, nil
}
