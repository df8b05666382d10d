package metadata_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestRecordsOfSitesAreCompressedOnlyFromFormat5(t *testing.T) {
	t.Parallel()
	backend := metadatatest.StartBackend(t)
	store := metadatatest.OpenStore(t, backend, "node")
	table, value := kv.NewTable[string](store.KV, "site-status"), strings.Repeat("robot", 100)
	mirror, err := kv.NewMirror(t.Context(), table)
	require.NoError(t, err)
	putRecord := func(key string) []byte {
		_, err := store.Format.HasRelease5Format(t.Context())
		require.NoError(t, err)
		revision, err := table.CompareAndPut(t.Context(), key, 0, value)
		require.NoError(t, err)
		require.NoError(t, mirror.WaitForRevision(t.Context(), revision))
		require.Equal(t, value, mirror.Get(key).Value)

		response, err := backend.Client().Do(t.Context(), clientv3.OpGet("/", clientv3.WithPrefix()))
		require.NoError(t, err)
		for _, row := range response.Get().Kvs {
			if strings.HasSuffix(string(row.Key), "/site-status/"+key) {
				return row.Value
			}
		}
		return nil
	}

	require.Equal(t, protocol.Marshal(value), putRecord("before"))
	require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
	require.Less(t, len(putRecord("after")), len(value)/5)

	exported, err := store.Backups.ExportRecords(t.Context())
	require.NoError(t, err)
	require.Contains(t, exported, protocol.MetadataRecord{Key: "site-status/after", Value: protocol.Marshal(value)})
}
