package runtimes

import (
	"context"
	"errors"
	"maps"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// Set calls a method of each of its runtimes. Apart from PrepareImage, the failure of one runtime skips no other.
type Set []Runtime

// PrepareImage calls setReady only if every runtime has prepared image. The last runtime begins.
func (s Set) PrepareImage(ctx context.Context, image store.Image, setReady func() error) error {
	for _, runtime := range s {
		next := setReady
		setReady = func() error { return runtime.PrepareImage(ctx, image, next) }
	}
	return setReady()
}

// RegisterImage succeeds once every runtime starts the active image of reference.
func (s Set) RegisterImage(ctx context.Context, reference string) (err error) {
	for _, runtime := range s {
		err = errors.Join(err, runtime.RegisterImage(ctx, reference))
	}
	return err
}

// VerifyImages verifies and repairs the copies of every runtime, and returns the sum of their repairs.
func (s Set) VerifyImages(ctx context.Context) (repairedCount int, err error) {
	for _, runtime := range s {
		runtimeCount, runtimeErr := runtime.VerifyImages(ctx)
		repairedCount += runtimeCount
		err = errors.Join(err, runtimeErr)
	}
	return repairedCount, err
}

// VerifyBeforeStart succeeds once every runtime's copies of the active images have been verified since the boot.
func (s Set) VerifyBeforeStart(ctx context.Context) (err error) {
	for _, runtime := range s {
		err = errors.Join(err, runtime.VerifyBeforeStart(ctx))
	}
	return err
}

// ListFailures returns one reason for each reference whose image any runtime cannot start.
func (s Set) ListFailures(ctx context.Context) map[string]string {
	reasons := map[string]string{}
	for _, runtime := range s {
		maps.Copy(reasons, runtime.ListFailures(ctx))
	}
	return reasons
}
