package updater

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
)

// This file passes signatures to the store, which verifies and requires them. That precedes the request for an image, so
// no delta of an unsigned version is decoded, and no container runtime imports it.

// maxSignaturePollInterval applies to the LAN. The leader limits the reads of the registry.
const maxSignaturePollInterval = 10 * time.Second

func getStatement(release coordinator.Release) publisher.Statement {
	return publisher.Statement{Repository: release.Reference.Repository, Version: release.Digest}
}

// recordSignature fails with store.ErrUnsigned unless release or the store has a signature that the robot requires.
func (u *Updater) recordSignature(release coordinator.Release) error {
	if !u.config.RequiresSignatures {
		return nil
	}
	return u.store.RecordSignature(getStatement(release), release.Resolution.Signatures)
}

// requireSignature is recordSignature that also finds the signatures which were added after the tag's move.
func (u *Updater) requireSignature(ctx context.Context, release coordinator.Release) error {
	err := u.recordSignature(release)
	if !errors.Is(err, store.ErrUnsigned) || !release.Reference.IsTag() {
		return err
	}
	version, err := u.coordinator.Resolve(ctx, protocol.Reference{Repository: release.Reference.Repository, Digest: release.Digest})
	if err != nil {
		return fmt.Errorf("read the signatures of %s: %w", release.Reference, err)
	}
	return u.recordSignature(version)
}

// fetchSignature asks a peer first, which needs no uplink.
func (u *Updater) fetchSignature(ctx context.Context, statement publisher.Statement) error {
	err := u.store.RecordSignature(statement, u.coordinator.FetchPeerSignatures(ctx, statement))
	if errors.Is(err, store.ErrUnsigned) {
		err = u.store.RecordSignature(statement, u.coordinator.FetchRegistrySignatures(ctx, statement))
	}
	return err
}

// waitForSignature publishes why the robot waits. It returns errSuperseded if the tag moves first.
func (u *Updater) waitForSignature(ctx context.Context, release coordinator.Release) error {
	if u.recordSignature(release) == nil {
		return nil
	}
	u.publishSuccessor(release.Reference) // The site need not download the version yet.
	ctx, cancel := u.coordinator.CancelWhen(ctx, func(snapshot coordinator.Snapshot) error {
		if snapshot.Tags[release.Reference].Sequence > release.Sequence {
			return errSuperseded
		}
		return nil
	})
	defer cancel()

	for delays := newBackoff(maxSignaturePollInterval); ; {
		err := u.recordSignature(release)
		if errors.Is(err, store.ErrUnsigned) {
			err = u.fetchSignature(ctx, getStatement(release))
		}
		if ctx.Err() != nil || err == nil {
			return context.Cause(ctx)
		}
		u.publishFollowFailure(release.Reference, fmt.Sprintf("%s is waiting: %v", release.Reference, err))
		if notify.Sleep(ctx, delays.NextBackOff()) != nil {
			return context.Cause(ctx)
		}
	}
}

// fetchStoredImageSignatures makes the images from before a change of keys eligible again, until ctx ends.
func (u *Updater) fetchStoredImageSignatures(ctx context.Context) {
	isReported := map[publisher.Statement]bool{}
	for delays := newBackoff(maxSignaturePollInterval); notify.Sleep(ctx, delays.NextBackOff()) == nil; {
		statements, _ := u.store.ListUnsignedStatements() // watchInventory reports an unreadable state.
		for _, statement := range statements {
			if err := u.fetchSignature(ctx, statement); err != nil && !isReported[statement] {
				isReported[statement] = true
				u.config.Logger.Warn("a stored image does not start, and is no fallback", "cause", err)
			}
		}
	}
}
