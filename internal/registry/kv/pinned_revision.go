package kv

import "context"

type pinnedRevisionKey struct{}

// PinRevision is Sync. In the returned context, Sync of every mirror waits only for the revision that m has reached, and makes
// no read. Thousands of operations that had all arrived before this call can so share one read and one progress report of each
// watch, whereas the revision of a barrier rises with every write. A Table reads it only with AtRevision.
func (m *Mirror[V]) PinRevision(ctx context.Context) (context.Context, error) {
	err := m.Sync(WithoutPinnedRevision(ctx))
	return m.PinCurrentRevision(ctx), err
}

// PinCurrentRevision is PinRevision without the Sync, for a caller that needs other mirrors only to be as current as m.
func (m *Mirror[V]) PinCurrentRevision(ctx context.Context) context.Context {
	return context.WithValue(ctx, pinnedRevisionKey{}, m.Revision())
}

// WithoutPinnedRevision returns a context in which Mirror.Sync makes a read again.
func WithoutPinnedRevision(ctx context.Context) context.Context {
	return context.WithValue(ctx, pinnedRevisionKey{}, int64(0))
}

// GetPinnedRevision returns 0 unless ctx descends from a result of Mirror.PinRevision.
func GetPinnedRevision(ctx context.Context) int64 {
	revision, _ := ctx.Value(pinnedRevisionKey{}).(int64)
	return revision
}
