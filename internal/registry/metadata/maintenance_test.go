package metadata_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestOnlyNewVersionsAreRefusedAtTheQuota(t *testing.T) {
	t.Parallel()
	const quotaBytes = 4 << 20
	backend := metadatatest.StartBackendWithQuota(t, quotaBytes)
	store := metadatatest.OpenStore(t, backend, "node")
	commit := func(index int) (protocol.TagRecord, error) {
		content := append(make([]byte, metadata.MaxVersionSize/2), byte(index))
		return store.Versions.CommitVersion(t.Context(), metadata.VersionCommit{RequestID: protocol.GenerateRequestID(), Repository: "app", Content: content})
	}
	first, err := commit(0)
	require.NoError(t, err)

	// History alone does not count.
	table := kv.NewTable[[]byte](store.KV, "values")
	write := func(operation kv.Operation) {
		_, err := store.KV.Commit(t.Context(), kv.Transaction{Then: []kv.Operation{operation}})
		require.NoError(t, err)
	}
	for range 12 {
		write(table.Put("0", make([]byte, quotaBytes/8)))
	}
	require.False(t, backend.IsFull())

	for index := range 10 {
		write(table.Put(strconv.Itoa(index), make([]byte, quotaBytes/8)))
	}
	require.Eventually(t, backend.IsFull, time.Minute, 10*time.Millisecond)
	_, err = commit(1)
	require.True(t, protocol.HasCode(err, protocol.CodeNoSpace), err)

	_, err = metadatatest.OpenStore(t, backend, "restarted").Tokens.CreateToken(t.Context(), protocol.CreateTokenRequest{Hash: protocol.HashToken("admin"), Scope: protocol.ScopeAdmin})
	require.NoError(t, err)
	deletion := protocol.DeleteRequest{RequestID: "deletion", Reference: protocol.Reference{Repository: "app", Digest: first.Version}}
	require.NoError(t, store.Versions.DeleteVersion(t.Context(), deletion))
	for index := range 10 {
		write(table.Delete(strconv.Itoa(index)))
	}
	require.Eventually(t, func() bool { _, err := commit(1); return err == nil }, time.Minute, 50*time.Millisecond)
}

func TestOneClockThatIsAheadPrunesNoCurrentRequest(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	commit := func(requestID string) {
		_, err := store.Versions.CommitVersion(t.Context(), metadata.VersionCommit{RequestID: requestID, Repository: "app", Tag: "stable"})
		require.NoError(t, err)
	}
	requestID, future := protocol.GenerateRequestID(), time.Now().AddDate(1, 0, 0)

	commit(requestID)
	require.NoError(t, store.KV.PruneRequests(t.Context(), future, 0))
	commit(requestID)

	commit(fmt.Sprintf("t%d-id", future.Unix()))
	require.NoError(t, store.KV.PruneRequests(t.Context(), time.Now(), 0))
	commit(requestID)
}

func TestRequestsWithAnIdempotencyKeyArePruned(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	type outcome struct {
		UnixTime int64 `cbor:"4,keyasint"`
	}
	table, future := kv.NewTable[outcome](store.KV, "requests"), time.Now().AddDate(1, 0, 0)
	commit := func(key string) uint64 {
		record, err := store.Versions.CommitVersion(t.Context(), metadata.VersionCommit{RequestID: protocol.KeyedRequestIDPrefix + key, Repository: "app", Tag: "stable"})
		require.NoError(t, err)
		return record.Sequence
	}
	require.Equal(t, []uint64{1, 2}, []uint64{commit("z"), commit("y")})
	require.NoError(t, store.KV.PruneRequests(t.Context(), future, 0))
	require.EqualValues(t, 1, commit("z"), "no write confirms the clock")

	_, err := table.Update(t.Context(), protocol.KeyedRequestIDPrefix+"x", func(outcome) outcome { return outcome{future.Unix()} })
	require.NoError(t, err)
	require.NoError(t, store.KV.PruneRequests(t.Context(), future, 2))
	require.Equal(t, []uint64{2, 3}, []uint64{commit("y"), commit("z")})
}

func TestPrunedRequestIsNotAppliedAgain(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	commit := func(unixTime int) (uint64, error) {
		record, err := store.Versions.CommitVersion(t.Context(), metadata.VersionCommit{RequestID: fmt.Sprintf("t%d-id", unixTime), Repository: "app", Tag: "stable"})
		return record.Sequence, err
	}
	requireSequence := func(expected uint64, unixTime int) {
		actual, err := commit(unixTime)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	const unsetClock, oldTime, newTime = 100, 1_500_000_000, 1_600_000_000
	requireSequence(1, unsetClock)
	requireSequence(2, oldTime)
	requireSequence(3, newTime)
	require.NoError(t, store.KV.PruneRequests(t.Context(), time.Unix(oldTime, 0), 0))
	requireSequence(2, oldTime)

	require.NoError(t, store.KV.PruneRequests(t.Context(), time.Now().AddDate(100, 0, 0), 1))
	_, err := commit(oldTime)
	require.ErrorContains(t, err, "too long ago")
	requireSequence(1, unsetClock)
	requireSequence(3, newTime)
	requireSequence(4, newTime+1)
}
