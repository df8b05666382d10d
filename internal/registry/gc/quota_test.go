package gc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestOnlyACollectionAtTheQuotaPrunesTheHistoryOfDeletedVersions(t *testing.T) {
	t.Parallel()
	const quotaBytes = 256 << 10
	cluster := servertest.New(t, 1)
	cluster.Configs[0].QuotaBytes = quotaBytes
	cluster.StartStoppedNodes()
	f, tag := wrapCluster(t, cluster), protocol.Reference{Repository: testRepository, Tag: "stable"}
	f.EnrollRobot("depot", "robot")
	changeRollout := func(change protocol.RolloutChange) {
		change.RequestID, change.Tag = protocol.GenerateRequestID(), tag
		callRoute(f, protocol.ChangeRollout, change)
	}
	moveTag := func(image gctest.Image) {
		callRoute(f, protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: image.Reference(testRepository), Target: tag, IsForced: true})
	}

	// The move back to first withdraws two versions. Its event names only first, so the pruning deletes it.
	first, keptWithdrawn, deletedWithdrawn, stable, candidate := f.newImage(1), f.newImage(2), f.newImage(3), f.newImage(4), f.newImage(5)
	for _, image := range []gctest.Image{first, keptWithdrawn, deletedWithdrawn, first, stable} {
		moveTag(f.pushImage(image))
	}
	changeRollout(protocol.RolloutChange{Action: protocol.RolloutStart, Source: f.pushImage(candidate).Reference(testRepository), Sites: []string{"depot"}})
	listMoveKeys := func() (keys []string) {
		records, _, err := kv.NewTable[protocol.MoveDescription](f.Nodes[0].Metadata.KV, "tag-moves").List(t.Context(), "")
		require.NoError(t, err)
		for _, record := range records {
			keys = append(keys, record.Key)
		}
		return keys
	}
	formatMoveKey := func(previous, next gctest.Image) string {
		return testRepository + "@" + next.Version.Hex() + "/" + previous.Version.Hex()
	}
	// A listing describes the latest three moves.
	deletedMove, keptMoves := formatMoveKey(deletedWithdrawn, first), []string{formatMoveKey(first, stable), formatMoveKey(stable, candidate)}
	testenv.WaitUntil(t, func() bool {
		events := callRoute(f, protocol.DescribeTagHistory, tag)
		return events[3].DownloadBytes != nil && events[4].DownloadBytes != nil && events[5].DownloadBytes != nil
	})
	f.deleteImage(first)
	f.deleteImage(deletedWithdrawn)
	history := callRoute(f, protocol.GetTagHistory, tag)
	requireWholeHistory := func() {
		require.Equal(t, history, callRoute(f, protocol.GetTagHistory, tag))
		require.Subset(t, listMoveKeys(), append(keptMoves, deletedMove))
	}

	f.collectGarbage()
	requireWholeHistory()

	_, err := kv.NewTable[[]byte](f.Nodes[0].Metadata.KV, "filler").CompareAndPut(t.Context(), "key", 0, make([]byte, quotaBytes))
	require.NoError(t, err)
	testenv.WaitUntil(t, f.Nodes[0].Metadata.KV.IsFull)
	callRoute(f, protocol.CollectGarbage, protocol.CollectionRequest{IsDryRun: true})
	requireWholeHistory()

	f.collectGarbage()
	f.StopNode(0)
	f.StartStoppedNodes()
	require.Equal(t, []protocol.TagEvent{history[1], history[4], history[5]}, callRoute(f, protocol.GetTagHistory, tag))
	require.Subset(t, listMoveKeys(), keptMoves)
	require.NotContains(t, listMoveKeys(), deletedMove)

	changeRollout(protocol.RolloutChange{Action: protocol.RolloutRollBack})
	require.Equal(t, stable.Version, callRoute(f, protocol.ListTags, protocol.ListRequest{})[0].GetNewestVersion())
	withdrawn := []object.Digest{keptWithdrawn.Version, deletedWithdrawn.Version, candidate.Version}
	result, err := f.Nodes[0].Metadata.Tags.FindWithdrawals(t.Context(), protocol.WithdrawalQuery{Tag: tag, Versions: append(withdrawn, first.Version, stable.Version)}, "depot")
	require.NoError(t, err)
	require.Equal(t, withdrawn, result.Withdrawn)
	f.requireIntact(3)
}
