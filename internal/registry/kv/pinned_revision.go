package kv

import "context"

type pinnedRevisionKey struct{}

// PinRevision is Sync. In the returned context, Sync of every mirror waits only for the revision that m has reached, and makes
// no read. Thousands of operations that had all arrived before this call can so share one read and one progress report of each
// watch, whereas the revision of a barrier rises with every write. A Table reads it only with AtRevision.
func (m *Mirror[V]) PinRevision(ctx context.Context) (context.Context, error) {
	err := m.Sync(context.WithValue(ctx, pinnedRevisionKey{}, int64(0)))
	return m.PinSyncedRevision(ctx), err
}

// PinSyncedRevision is PinRevision for a caller that has just called Sync.
func (m *Mirror[V]) PinSyncedRevision(ctx context.Context) context.Context {
	return context.WithValue(ctx, pinnedRevisionKey{}, m.Revision())
}

// GetPinnedRevision returns 0 unless ctx descends from a result of Mirror.PinRevision.
func GetPinnedRevision(ctx context.Context) int64 {
	revision, _ := ctx.Value(pinnedRevisionKey{}).(int64)
	return revision
}
