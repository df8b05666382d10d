package transfer

import (
	"cmp"
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// WaitForDescriptor returns the descriptor of a part once this robot holds it.
func (t *Transfer) WaitForDescriptor(ctx context.Context, index int) (protocol.Descriptor, error) {
	return t.waitForPart(ctx, index, func(*describedPart) bool { return true })
}

// WaitForFirstSegment returns once this robot holds the start of a part.
func (t *Transfer) WaitForFirstSegment(ctx context.Context, index int) error {
	_, err := t.waitForPart(ctx, index, func(described *describedPart) bool { return described.present.Test(0) })
	return err
}

// WaitForPart returns once this robot holds every segment of a part.
func (t *Transfer) WaitForPart(ctx context.Context, index int) error {
	_, err := t.waitForPart(ctx, index, func(described *describedPart) bool { return described.isComplete(described.present) })
	return err
}

func (t *Transfer) waitForPart(ctx context.Context, index int, isReady func(*describedPart) bool) (descriptor protocol.Descriptor, err error) {
	waitErr := t.store.localChanged.WaitUntil(ctx, func() bool {
		t.store.mutex.Lock()
		defer t.store.mutex.Unlock()
		if t.isRemoved {
			err = ErrRemoved
			return true
		}

		described := t.parts[index]
		if described != nil {
			descriptor = described.descriptor
		}
		return described != nil && isReady(described)
	})
	return descriptor, cmp.Or(waitErr, err)
}
