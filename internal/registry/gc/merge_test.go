package gc_test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
)

func TestOldSmallPacksAreMergedOnce(t *testing.T) {
	f := newFixture(t, 3)
	for seed := range 5 {
		f.pushImage(f.newImage(seed))
	}
	require.Zero(t, f.collectGarbage().MergedPackCount)
	for _, node := range f.Nodes {
		node.Collector.Limits.UnmergedPackCount = 2
	}

	report := f.collectGarbage()
	require.Equal(t, []int{3, 3}, []int{report.MergedPackCount, report.RemovedPackCount})
	require.InEpsilon(t, 3*fileSize, report.CopiedBytes, 0.02)
	records, err := f.Nodes[0].Packs.ListPacks(t.Context())
	require.NoError(t, err)
	require.Len(t, records, 3)
	require.Zero(t, f.collectGarbage().RemovedPackCount)
	f.requireIntact(5)
}

func TestPackOfSeveralRangesIsRepairedAndExported(t *testing.T) {
	f := newFixture(t, 3)
	f.pushImage(gctest.NewImage(t, nil, testenv.GenerateContent(1, 33<<20)))
	node := f.Nodes[0]
	node.Collector.Limits.UnmergedPackCount = 0
	_, err := node.Collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	require.NoError(t, err)
	records, err := node.Packs.ListPacks(t.Context())
	require.NoError(t, err)
	require.Len(t, records, 1)

	f.waitForReplication()
	// Node 0 reads its own replica first.
	damaged, err := os.OpenFile(f.listReplicaFiles()[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = damaged.WriteAt(make([]byte, 100), 20<<20)
	require.NoError(t, errors.Join(err, damaged.Close()))
	content, err := node.Packs.ExportPack(t.Context(), records[0].Value.ID)
	require.NoError(t, err)
	require.NoError(t, records[0].Value.Summary.Verify(content))
	testenv.WaitUntil(t, func() bool { return !slices.Contains(f.listReplicaFiles(), damaged.Name()) })
	f.waitForReplication()
}
