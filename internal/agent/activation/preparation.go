package activation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

// slowPreparationDelay limits how long a container runtime or a copy keeps applications from taking the update lock.
const slowPreparationDelay = 5 * time.Second

var (
	errSlowRegistration = errors.New("containerd, Docker or podman has not yet accepted the image")
	errSlowCopy         = errors.New("the files are being copied to their directory")
)

// prepareImage calls RegisterImage and Actions.PrepareFiles for step. needsRegistration means that the runtimes' names follow
// Actions.PublishFiles, so RegisterImage must be repeated after that.
func (s *Supervisor) prepareImage(ctx context.Context, step store.Activation) (needsRegistration bool, err error) {
	reference, prepareFiles := step.Active.Reference, s.getActions(step.Active.Reference).PrepareFiles
	var status store.ReferenceStatus
	if prepareFiles != nil {
		err := s.runPreparation(func() error { return prepareFiles(ctx, step.Active) }, func() { s.recordWait(ctx, step, errSlowCopy) })
		if err != nil {
			return false, err
		}
		statuses, err := s.Store.ListReferences()
		if err != nil {
			return false, err
		}
		status = statuses[reference]
	}

	// Registering the image that the directory still shows proves that the runtimes respond. Its defects must not block its successor.
	needsRegistration = status.StartImage != status.Active
	if s.RegisterImage == nil || (needsRegistration && !status.IsStartImageUsable) {
		return needsRegistration, nil
	}
	registerImage := func() error { return s.RegisterImage(ctx, reference) }
	return needsRegistration, s.runPreparation(registerImage, func() { s.recordWait(ctx, step, errSlowRegistration) })
}

// prepareSelectedFiles satisfies store.Conditions.Files.
func (s *Supervisor) prepareSelectedFiles(ctx context.Context, image store.Image) error {
	prepareFiles := s.getActions(image.Reference).PrepareFiles
	if prepareFiles == nil { // A read-only disk has kept an earlier configuration.
		return nil
	}
	err := s.runPreparation(func() error { return prepareFiles(ctx, image) }, func() {
		_ = s.Store.SetDeferralReason(image.Reference, fmt.Sprintf("%v: %v", store.ErrUnprepared, errSlowCopy)) // It is only shown.
	})
	if ctx.Err() == nil {
		s.recordCopyResult(image, err)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", store.ErrUnprepared, err)
	}
	return nil
}

// recordCopyResult lets the store select the fallback in place of a ready image whose copy fails. If both copies fail, the selection
// alternates every maxRetryDelay. The next copy repeats a failed write.
func (s *Supervisor) recordCopyResult(image store.Image, failure error) {
	statuses, _ := s.Store.ListReferences()
	switch stored := statuses[image.Reference].UnpreparedManifest; {
	case failure == nil && stored == image.Manifest:
		_ = s.Store.SetUnpreparedManifest(image.Reference, object.Digest{})
	case failure != nil && stored != image.Manifest && (stored.IsZero() || time.Since(s.copyFailureTime) >= maxRetryDelay):
		s.copyFailureTime = time.Now()
		_ = s.Store.SetUnpreparedManifest(image.Reference, image.Manifest)
	}
}

// backgroundCopy is a call of Actions.PrepareFiles for image. result is nil unless one is running.
type backgroundCopy struct {
	image  store.Image
	result chan error
}

// activateOnceCopied lets an image that lacks only its copy end the health check of the active one, as an image without a directory
// does. The caller repeats it between its checks, which the copy does not delay.
func (s *Supervisor) activateOnceCopied(ctx context.Context, status store.ReferenceStatus, running *backgroundCopy) (isActivated bool) {
	others, prepareFiles := status.ChangeConditions, s.getActions(status.Active.Reference).PrepareFiles
	if others.Files = (object.Digest{}); status.Selected == status.Active || prepareFiles == nil || !others.IsEmpty() {
		return false
	}
	if running.result == nil {
		result := make(chan error, 1)
		*running = backgroundCopy{image: status.Selected, result: result}
		go func() { result <- prepareFiles(ctx, status.Selected) }()
	}

	select {
	case err := <-running.result:
		running.result = nil
		isActivated = err == nil && running.image == status.Selected && s.activateSelected(ctx, status) == nil
	default:
	}
	if !isActivated {
		s.releaseLock()
	}
	return isActivated
}

// runPreparation returns the result of prepare. If that is slow, it releases the update lock and calls reportDelay.
func (s *Supervisor) runPreparation(prepare func() error, reportDelay func()) error {
	result := make(chan error, 1)
	go func() { result <- prepare() }()
	select {
	case err := <-result:
		return err
	case <-time.After(slowPreparationDelay):
		s.releaseLock()
		reportDelay()
		return <-result
	}
}
