package agent

import (
	"context"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// directTrust has the keys of a robot outside of a site, which has no session that announces a rotation.
type directTrust struct {
	registry *client.Client
	current  atomic.Pointer[protocol.Trust]
}

func (t *directTrust) GetTrust() protocol.Trust { return *t.current.Load() }

func (t *directTrust) readTrust(ctx context.Context) error {
	trust, err := client.Call(ctx, t.registry, protocol.GetTrust, protocol.Empty{})
	if err == nil {
		t.current.Store(&trust)
	}
	return err
}
