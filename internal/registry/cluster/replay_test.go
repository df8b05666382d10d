package cluster

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
)

func TestRowWithoutChecksumIsWrittenAgainFromTheLog(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"last-key", "last-value"} {
		c := startTestCluster(t, 1)
		expected := writeRecords(c)
		settings, transaction := map[string][]byte{}, c.members[0].instance.Load().Backend().ConcurrentReadTx()
		require.NoError(t, transaction.UnsafeForEach(schema.Meta, func(key, value []byte) error { settings[string(key)] = bytes.Clone(value); return nil }))
		transaction.RUnlock()

		c.execute(0, clientv3.OpPut("last-key", "last-value"))
		expected["last-key"] = "last-value"
		c.waitForStoredChecksums()
		c.stopAll()

		// A crash preceded the Tracker's writes for the last row.
		editDatabase(t, c.findFile(0, databasePattern), func(transaction *bbolt.Tx) error {
			for key, value := range settings {
				if strings.HasPrefix(key, "wisp") {
					require.NoError(t, transaction.Bucket(schema.Meta.Name()).Put([]byte(key), value))
				}
			}
			cursor := transaction.Bucket(checksum.Bucket.Name()).Cursor()
			cursor.Last()
			return cursor.Delete()
		})
		flipMatches(t, c.findFile(0, databasePattern), pattern)

		c.startStopped()
		require.Equal(t, expected, c.readAll(0))
	}
}
