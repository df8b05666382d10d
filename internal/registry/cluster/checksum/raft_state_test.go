package checksum

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

func TestOnlyTheStorageVersionMayBeEmpty(t *testing.T) {
	t.Parallel()
	require.NoError(t, validateSetting(schema.MetaStorageVersionName, nil))
	require.Error(t, validateSetting(schema.MetaStorageVersionName, []byte("3.x.0")))
	require.Error(t, validateSetting(schema.ClusterClusterVersionKeyName, nil))
}
