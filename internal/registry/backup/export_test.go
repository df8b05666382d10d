package backup

import (
	"context"

	"github.com/wisp-registry/wisp/internal/client"
)

// CreateObjectSnapshot writes format 1, as a backup of a registry with a node of release 3 does.
func (b Backup) CreateObjectSnapshot(ctx context.Context, registry *client.Client) (Result, error) {
	return b.createSnapshot(ctx, registry, false)
}

// MinVerificationBytes may be changed by a test that is not parallel.
var MinVerificationBytes = &minVerificationBytes
