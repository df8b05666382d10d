// Package activation runs a robot's hooks and health checks, and returns to the previous image when a check
// fails. It uses no network. Each step is recorded after it finishes, so a crash repeats at most that step.
package activation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	pollInterval = time.Second
	// maxAttemptCount ends the loop of an image that reboots the robot before its hook or health check finishes.
	maxAttemptCount = 3
)

// Options selects how images are activated. Commands are for sh -c; an empty one succeeds.
type Options struct {
	IsManual       bool
	ReadyHook      string
	ActivationHook string
	// HealthCheck is repeated until it succeeds or Timeout has passed.
	HealthCheck string
	// Timeout limits each hook and each health check.
	Timeout time.Duration
	// RegisterImage, unless nil, gives the active image of reference to a container runtime. ActivationHook waits for its success.
	RegisterImage func(ctx context.Context, reference string) error
}

// Supervisor applies Options to the followed references of one store.
type Supervisor struct {
	Options
	Store    *store.Store
	Followed []protocol.Reference
	Logger   *slog.Logger
}

// ConfigureStore stores the options that other processes need. Call it before any image is installed.
func (s Supervisor) ConfigureStore() error {
	var checkedReferences []string
	if s.HealthCheck != "" || s.ActivationHook != "" {
		for _, reference := range s.Followed {
			checkedReferences = append(checkedReferences, reference.String())
		}
	}
	return s.Store.ConfigureActivation(s.IsManual, checkedReferences)
}

// Run supervises until ctx ends.
func (s Supervisor) Run(ctx context.Context) {
	for notify.Sleep(ctx, pollInterval) == nil {
		if err := s.advanceAll(ctx); err != nil && !errors.Is(err, store.ErrUpdatesLocked) && ctx.Err() == nil {
			s.Logger.Warn("activate image", "error", err)
		}
	}
}

func (s Supervisor) advanceAll(ctx context.Context) error {
	pointers, err := s.Store.ListPointers()
	for _, reference := range s.Followed {
		if pointer, found := pointers[reference.String()]; found && ctx.Err() == nil {
			err = errors.Join(err, s.advancePointer(ctx, pointer))
		}
	}
	for _, pointer := range pointers {
		if pointer.SelectActive(s.IsManual) != pointer.Active {
			return errors.Join(err, s.Store.ActivatePending())
		}
	}
	return err
}

// advancePointer performs the next step for one reference.
func (s Supervisor) advancePointer(ctx context.Context, pointer store.Pointer) error {
	ready, active := pointer.Current, pointer.Active
	isUnchecked := active.Version != pointer.Healthy.Version && active.Version != pointer.FailedVersion
	switch {
	case ready.Version != pointer.AnnouncedVersion:
		if err := s.runHook(ctx, s.ReadyHook, ready); err != nil {
			s.Logger.Warn("ready hook failed", "reference", ready.Reference, "error", err)
		}
		return s.recordStep(ctx, ready, nil, func(p *store.Pointer) { p.AnnouncedVersion = ready.Version })
	case isUnchecked && pointer.AttemptCount >= maxAttemptCount:
		return s.recordStep(ctx, active, fmt.Errorf("restarts interrupted %d attempts", pointer.AttemptCount), func(p *store.Pointer) { p.AttemptCount = 0 })
	case active.Version != pointer.AppliedVersion:
		if s.RegisterImage != nil {
			if err := s.RegisterImage(ctx, active.Reference); err != nil {
				return err
			}
		}
		applyImage := func() error {
			return s.recordStep(ctx, active, s.runHook(ctx, s.ActivationHook, active), func(p *store.Pointer) { p.AppliedVersion, p.AttemptCount = active.Version, 0 })
		}
		if s.ActivationHook == "" { // Holding the lock would delay the activation of a concurrent update.
			return applyImage()
		}
		return s.Store.RunUnlessLocked(func() error {
			// After an interrupted hook, it is unknown which version the application runs.
			if err := s.recordAttempt(active, object.Digest{}); err != nil {
				return err
			}
			return applyImage()
		})
	case isUnchecked:
		if s.HealthCheck != "" {
			if err := s.recordAttempt(active, active.Version); err != nil {
				return err
			}
		}
		failure := s.checkHealth(ctx, active)
		return s.recordStep(ctx, active, failure, func(p *store.Pointer) {
			if p.AttemptCount = 0; failure == nil {
				p.Healthy = active
			}
		})
	}
	return nil
}

func (s Supervisor) recordAttempt(image store.Image, appliedVersion object.Digest) error {
	return s.Store.UpdatePointer(image.Reference, func(p *store.Pointer) { p.AttemptCount, p.AppliedVersion = p.AttemptCount+1, appliedVersion })
}

// recordStep stores the result of a step, unless ctx has ended: the step is then repeated.
func (s Supervisor) recordStep(ctx context.Context, image store.Image, failure error, modify func(*store.Pointer)) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return s.Store.UpdatePointer(image.Reference, func(p *store.Pointer) {
		if modify(p); failure == nil {
			return
		}
		s.Logger.Error("image failed after activation", "reference", image.Reference, "digest", image.Version, "error", failure)
		// Marking the image that a rollback returned to would activate the failed one again.
		if image.Version != p.Healthy.Version {
			p.FailedVersion, p.Failure = image.Version, fmt.Sprintf("health check of %s at %.12s failed: %v", image.Reference, image.Version.Hex(), failure)
		}
	})
}

func (s Supervisor) checkHealth(ctx context.Context, image store.Image) error {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	for {
		if err := s.runHook(ctx, s.HealthCheck, image); err == nil || notify.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

func (s Supervisor) runHook(ctx context.Context, script string, image store.Image) error {
	if script == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "/bin/sh", "-c", script)
	command.Env = append(os.Environ(), "WISP_REFERENCE="+image.Reference, "WISP_DIGEST="+image.Version.String(), fmt.Sprint("WISP_SEQUENCE=", image.Sequence))
	command.Stdout, command.Stderr, command.SysProcAttr = os.Stderr, os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	err := command.Run()
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("no success within %s", s.Timeout)
	}
	return err
}
