package updater

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
)

// This file passes signatures to the store, which verifies and requires them. That precedes the request for an image, so
// no delta of an unsigned version is decoded, and no container runtime imports it.

const (
	// maxSignaturePollInterval applies to the LAN. The leader limits the reads of the registry.
	maxSignaturePollInterval = 10 * time.Second
	// furtherSignatureTimeout ends the requests for a version that the registry may have deleted.
	furtherSignatureTimeout = 10 * time.Minute
)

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
	return u.pollSignature(ctx, release, func(cause error) {
		u.publishFollowFailure(release.Reference, fmt.Sprintf("%s is waiting: %v", release.Reference, cause))
	})
}

// watchLaterSignatures fetches the signatures of the releases after release, until stop is called. isSigned reports whether
// the robot may install one of them.
func (u *Updater) watchLaterSignatures(ctx context.Context, release coordinator.Release) (isSigned func(coordinator.Release) bool, stop func()) {
	if !u.config.RequiresSignatures || !release.Reference.IsTag() {
		return func(coordinator.Release) bool { return true }, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var signedSequence atomic.Uint64
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil {
			var err error
			if release, err = u.waitForLaterRelease(ctx, release); err == nil && u.pollSignature(ctx, release, func(error) {}) == nil {
				signedSequence.Store(release.Sequence)
				u.coordinator.Publish(func(*site.Member) {}) // The conditions of CancelWhen are evaluated again.
			}
		}
	})
	return func(later coordinator.Release) bool { return later.Sequence == signedSequence.Load() }, func() {
		cancel()
		running.Wait()
	}
}

// pollSignature calls report after each unsuccessful attempt. It returns errSuperseded if the tag moves first.
func (u *Updater) pollSignature(ctx context.Context, release coordinator.Release, report func(cause error)) error {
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
		report(err)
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

// fetchFurtherSignatures gets the stored images' signatures of an added key before an earlier key is removed. It reads each
// version once, because a spare key may never sign.
func (u *Updater) fetchFurtherSignatures(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, furtherSignatureTimeout)
	defer cancel()
	statements, _ := u.store.ListPartlySignedStatements() // watchInventory reports an unreadable state.
	for delays := newBackoff(maxSignaturePollInterval); len(statements) > 0 && notify.Sleep(ctx, delays.NextBackOff()) == nil; {
		statements = slices.DeleteFunc(statements, func(statement publisher.Statement) bool {
			signatures := u.coordinator.FetchRegistrySignatures(ctx, statement)
			return len(signatures) > 0 && u.store.RecordSignature(statement, signatures) == nil
		})
	}
}
