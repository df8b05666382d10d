package activation

import (
	"context"
	"maps"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// maxVerificationWait is how long a verification may delay the steps of other references, of which a self-update has a deadline.
const maxVerificationWait = time.Second

// verification does what the first start of an image after a boot would do, which can take minutes. No timeout covers it.
type verification struct {
	// done is closed once err is set.
	done chan struct{}
	err  error
}

func (v *verification) isRunning() bool {
	select {
	case <-v.done:
		return false
	default:
		return true
	}
}

func getVerificationKey(image store.Image) store.HeldManifest {
	return store.HeldManifest{Version: image.Version, Manifest: image.Manifest}
}

// verifyImage returns store.ErrUnverified while the verification of image continues in the background.
func (s *Supervisor) verifyImage(ctx context.Context, image store.Image) error {
	key := getVerificationKey(image)
	current, found := s.verifications[key]
	if !found {
		current = s.startVerification(ctx, image)
	}

	select {
	case <-current.done:
		if current.err != nil {
			delete(s.verifications, key)
		}
		return current.err
	case <-time.After(maxVerificationWait):
		return store.ErrUnverified
	}
}

func (s *Supervisor) startVerification(ctx context.Context, image store.Image) *verification {
	started := &verification{done: make(chan struct{})}
	if s.verifications == nil {
		s.verifications = map[store.HeldManifest]*verification{}
	}
	s.verifications[getVerificationKey(image)] = started

	go func() {
		defer close(started.done)
		started.err = s.Store.VerifyImage(ctx, image)
	}()
	return started
}

func (s *Supervisor) isVerifying(image store.Image) bool {
	current, found := s.verifications[getVerificationKey(image)]
	return found && current.isRunning()
}

// removeUnusedVerifications keeps those that are running, or whose image a step may need.
func (s *Supervisor) removeUnusedVerifications(statuses map[string]store.ReferenceStatus) {
	isUsed := map[store.HeldManifest]bool{}
	for _, status := range statuses {
		for _, image := range []store.Image{status.Current, status.Active, status.Selected} {
			isUsed[getVerificationKey(image)] = true
		}
	}
	maps.DeleteFunc(s.verifications, func(key store.HeldManifest, v *verification) bool { return !isUsed[key] && !v.isRunning() })
}

func (s *Supervisor) waitForVerifications() {
	for _, current := range s.verifications {
		<-current.done
	}
}
