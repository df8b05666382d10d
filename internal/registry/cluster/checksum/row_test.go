package checksum

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

func TestDecodeRowAgreesWithEtcdOnDamagedRows(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	intact, err := proto.Marshal(&mvccpb.KeyValue{Key: []byte("key"), CreateRevision: 300, ModRevision: 70_000, Version: 2, Value: []byte("a value"), Lease: -1})
	require.NoError(t, err)
	var expected, actual mvccpb.KeyValue
	for round := range 20_000 {
		encoded := bytes.Clone(intact)
		for range round % 4 {
			encoded[random.IntN(len(encoded))] = byte(random.Uint32())
		}
		expectedErr, actualErr := proto.Unmarshal(encoded, &expected), decodeRow(encoded, &actual)
		require.Equal(t, expectedErr == nil, actualErr == nil, "%x", encoded)
		if expectedErr == nil {
			require.Equal(t, hashRow(&expected), hashRow(&actual), "%x", encoded)
		}
	}
}
