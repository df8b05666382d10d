package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestChangeOfARecordWakesFewOtherWaiters(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	table := kv.NewTable[int](store.KV, "test")
	mirror, err := kv.NewMirror(t.Context(), table)
	require.NoError(t, err)
	waiters := make([]<-chan struct{}, 1000)
	for index := range waiters {
		waiters[index] = mirror.RecordChanged(fmt.Sprint(index))
	}

	metadatatest.CommitOperations(t, store, table.Put("0", 1))
	<-waiters[0]
	require.NoError(t, mirror.Sync(t.Context()))
	wokenCount := 0
	for _, waiter := range waiters {
		select {
		case <-waiter:
			wokenCount++
		default:
		}
	}
	require.Less(t, wokenCount, 20)
}

func TestRevocationReachesItsOwnSiteAndSomeOthers(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	token, err := store.Tokens.CreateToken(t.Context(), protocol.CreateTokenRequest{Hash: protocol.HashToken("token"), Scope: protocol.ScopeSite, Site: "site-0"})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer cancel()
	var endedCount atomic.Int64
	var subscriptions sync.WaitGroup
	errTrustChanged := errors.New("trust changed")
	waitForTrustChange := func(site string, reportSubscription func()) error {
		return notify.RunWatcher(ctx, func(_ context.Context, watcher *notify.Watcher) error {
			defer reportSubscription()
			if store.Trust.WatchTrustVersion(watcher, site) != (protocol.TrustVersion{}) {
				return errTrustChanged
			}
			return nil
		})
	}
	for index := 1; index <= 100; index++ {
		subscriptions.Add(1)
		sessions.Go(func() {
			if errors.Is(waitForTrustChange(fmt.Sprint("site-", index), sync.OnceFunc(subscriptions.Done)), errTrustChanged) {
				endedCount.Add(1)
			}
		})
	}
	subscriptions.Wait()

	require.NoError(t, store.Tokens.RevokeToken(ctx, protocol.RevokeTokenRequest{ID: token.ID}))
	require.ErrorIs(t, waitForTrustChange("site-0", func() {}), errTrustChanged)
	require.Eventually(t, func() bool { return endedCount.Load() >= 15 }, time.Minute, time.Millisecond)
}

// BenchmarkWriteWith2500Sessions writes one site's record while each session of a node waits for its own.
func BenchmarkWriteWith2500Sessions(b *testing.B) {
	for _, isKeyed := range []bool{false, true} {
		b.Run(fmt.Sprint("keyed=", isKeyed), func(b *testing.B) {
			store := metadatatest.NewStore(b)
			table := kv.NewTable[int](store.KV, "test")
			mirror, err := kv.NewMirror(b.Context(), table)
			require.NoError(b, err)
			var wakeupCount atomic.Int64
			for index := range 2500 {
				go func() {
					for key := fmt.Sprint(index); b.Context().Err() == nil; mirror.Get(key) {
						changed := mirror.Changed()
						if isKeyed {
							changed = mirror.RecordChanged(key)
						}
						select {
						case <-changed:
							wakeupCount.Add(1)
						case <-b.Context().Done():
						}
					}
				}()
			}

			for b.Loop() {
				_, err := store.KV.Commit(b.Context(), kv.Transaction{Then: []kv.Operation{table.Put("0", 1)}})
				require.NoError(b, err)
			}
			b.ReportMetric(float64(wakeupCount.Load())/float64(b.N), "wakeups/op")
		})
	}
}
