package client

import (
	"context"
	"errors"
)

// ErrInterrupted ends a call that has reached its WithInterruptionLimit.
var ErrInterrupted = errors.New("the request was interrupted repeatedly")

type interruptionLimitKey struct{}

// WithInterruptionLimit makes the calls of a command fail with ErrInterrupted after count interrupted attempts, so that
// the caller can send shorter requests.
func WithInterruptionLimit(ctx context.Context, count int) context.Context {
	return context.WithValue(ctx, interruptionLimitKey{}, count)
}

func hasReachedInterruptionLimit(ctx context.Context, interruptionCount int) bool {
	limit, isLimited := ctx.Value(interruptionLimitKey{}).(int)
	return isLimited && interruptionCount >= limit
}
