package metadata

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// deriveOwner returns the Owner of the state that follows t, which the caller of ctx writes.
func (t tagState) deriveOwner(ctx context.Context) string {
	if ownerID := access.GetPrincipal(ctx).GetOwnerID(); !t.isLive() || t.Owner == ownerID {
		return ownerID
	}
	return ""
}

// checkOwner keeps a push token from deleting what it does not own.
func checkOwner(ctx context.Context, reference protocol.Reference, owner string) error {
	if caller := access.GetPrincipal(ctx); caller.Scope == protocol.ScopePush && caller.GetOwnerID() != owner {
		return protocol.Errorf(protocol.CodeForbidden, "deleting %s needs scope admin, because another token has created or changed it", reference)
	}
	return nil
}

func (s *VersionStore) checkVersionOwner(ctx context.Context, reference protocol.Reference) error {
	version, err := s.versions.Get(ctx, reference.String())
	if !version.Exists() {
		return err
	}
	return checkOwner(ctx, reference, version.Value.Owner)
}

// checkRolloutProtection keeps a push token from ending or changing a rollout that an admin controls.
func checkRolloutProtection(ctx context.Context, event protocol.TagEvent) error {
	if event.Rollout.IsProtected && access.GetPrincipal(ctx).Scope == protocol.ScopePush {
		return protocol.Errorf(protocol.CodeForbidden, "tag %s has a staged rollout that only an admin token can change or end", event.Reference())
	}
	return nil
}
