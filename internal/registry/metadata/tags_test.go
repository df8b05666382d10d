package metadata_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

var stableTag = protocol.Reference{Repository: "app", Tag: "stable"}

func getVersionReference(content string) protocol.Reference {
	return protocol.Reference{Repository: "app", Digest: object.ComputeDigest([]byte(content))}
}

func commitVersion(t *testing.T, store *metadata.Store, content, tag string) protocol.TagRecord {
	t.Helper()
	record, err := store.Versions.CommitVersion(t.Context(), metadata.VersionCommit{RequestID: content + tag, Repository: "app", Content: []byte(content), Tag: tag})
	require.NoError(t, err)
	return record
}

func newSetTagRequest(content string, ifSequence *uint64) protocol.SetTagRequest {
	return protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: getVersionReference(content), Target: stableTag, IfSequence: ifSequence}
}

func newDeleteRequest(reference protocol.Reference) protocol.DeleteRequest {
	return protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: reference}
}

func requireCode(t *testing.T, expected protocol.Code, err error) {
	t.Helper()
	require.True(t, protocol.HasCode(err, expected), "expected code %s, actual error %v", expected, err)
}

func TestRepeatedCommitDoesNotMoveTagBack(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	first := commitVersion(t, store, "one", "stable")
	expected := commitVersion(t, store, "two", "stable")
	require.Equal(t, first, commitVersion(t, store, "one", "stable"))

	resolution, err := store.Tags.Resolve(t.Context(), stableTag)
	require.NoError(t, err)
	actual, err := resolution.Record.Verify(metadatatest.Trust)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.EqualValues(t, 2, actual.Sequence)
	require.Equal(t, "two", string(resolution.Version))
}

func TestCommitRequiresUnchangedGeneration(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	earlier := commitVersion(t, store, "earlier", "old")
	metadatatest.CommitOperations(t, store, store.Versions.IncrementGeneration(metadata.Generation{}))
	require.Equal(t, earlier, commitVersion(t, store, "earlier", "old"))

	commit := metadata.VersionCommit{RequestID: "push", Repository: "app", Content: []byte("one"), Tag: "stable"}
	_, err := store.Versions.CommitVersion(t.Context(), commit)
	require.ErrorIs(t, err, metadata.ErrGenerationChanged)
	_, err = store.Tags.Resolve(t.Context(), getVersionReference("one"))
	requireCode(t, protocol.CodeNotFound, err)

	commit.Generation, err = store.Versions.GetGeneration(t.Context())
	require.NoError(t, err)
	_, err = store.Versions.CommitVersion(t.Context(), commit)
	require.NoError(t, err)
}

func TestSequenceSurvivesDeletion(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	commitVersion(t, store, "one", "stable")
	deletion := newDeleteRequest(stableTag)
	require.NoError(t, store.Tags.DeleteTag(t.Context(), deletion))
	_, err := store.Tags.Resolve(t.Context(), stableTag)
	requireCode(t, protocol.CodeNotFound, err)
	_, err = store.Tags.SetTag(t.Context(), newSetTagRequest("one", new(uint64(1))))
	requireCode(t, protocol.CodeConflict, err)

	record, err := store.Tags.SetTag(t.Context(), newSetTagRequest("one", new(uint64(0))))
	require.NoError(t, err)
	require.EqualValues(t, 2, record.Sequence)
	require.NoError(t, store.Tags.DeleteTag(t.Context(), deletion))
	history, err := store.Tags.GetTagHistory(t.Context(), stableTag)
	require.NoError(t, err)
	require.Len(t, history, 3)
	require.True(t, history[1].IsDeletion)
	require.Equal(t, record, history[2].TagRecord)
}

func TestRefusedRequestStaysRefused(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	request := newSetTagRequest("one", nil)
	_, expected := store.Tags.SetTag(t.Context(), request)
	commitVersion(t, store, "one", "")
	_, actual := store.Tags.SetTag(t.Context(), request)
	requireCode(t, protocol.CodeNotFound, actual)
	require.EqualError(t, actual, expected.Error())
}

func TestExactlyOneConcurrentCompareAndSetSucceeds(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	commitVersion(t, store, "one", "stable")
	results := make(chan error, 16)
	for range cap(results) {
		go func() {
			_, err := store.Tags.SetTag(t.Context(), newSetTagRequest("one", new(uint64(1))))
			results <- err
		}()
	}
	successCount := 0
	for range cap(results) {
		if err := <-results; err == nil {
			successCount++
		} else {
			require.EqualError(t, err, "tag app:stable: expected sequence 1, actual sequence 2")
		}
	}
	require.Equal(t, 1, successCount)
}

func TestVersionDeletionExcludesTagging(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	for range 30 {
		content := protocol.GenerateRequestID()
		commitVersion(t, store, content, "")
		var deletion errgroup.Group
		deletion.Go(func() error {
			return store.Versions.DeleteVersion(t.Context(), newDeleteRequest(getVersionReference(content)))
		})
		_, taggingErr := store.Tags.SetTag(t.Context(), newSetTagRequest(content, nil))
		if deletionErr := deletion.Wait(); deletionErr == nil {
			requireCode(t, protocol.CodeNotFound, taggingErr)
		} else {
			requireCode(t, protocol.CodeConflict, deletionErr)
			require.NoError(t, taggingErr)
		}
	}
}

func TestPromotionCopiesVersionToOtherRepository(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	commitVersion(t, store, "one", "")
	request := newSetTagRequest("one", nil)
	request.Target.Repository = "app/release"
	_, err := store.Tags.SetTag(t.Context(), request)
	require.NoError(t, err)
	require.NoError(t, store.Versions.DeleteVersion(t.Context(), newDeleteRequest(request.Source)))
	requireCode(t, protocol.CodeConflict, store.Versions.DeleteVersion(t.Context(), newDeleteRequest(request.Target)))

	images, err := store.Versions.ListImages(t.Context(), "app")
	require.NoError(t, err)
	require.Empty(t, images)
	images, err = store.Versions.ListImages(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, images, 1)
	require.Equal(t, request.Source.Digest, images[0].Digest)
	require.Equal(t, []string{"stable"}, images[0].Tags)
}

func TestWatchTagReportsWritesOfOtherNodes(t *testing.T) {
	t.Parallel()
	backend := metadatatest.StartBackend(t)
	writer, watcher := metadatatest.OpenStore(t, backend, "node1"), metadatatest.OpenStore(t, backend, "node2")
	commitVersion(t, writer, "one", "stable")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	versions := make(chan string, 10)
	var watch errgroup.Group
	watch.Go(func() error {
		defer close(versions)
		return notify.RunWatcher(ctx, watcher.Tags.NewTagCheck(stableTag, "", func(_ context.Context, resolution protocol.Resolution) error {
			versions <- string(resolution.Version)
			return nil
		}))
	})
	require.Equal(t, "one", <-versions)
	commitVersion(t, writer, "unrelated", "other")
	require.NoError(t, writer.Tags.DeleteTag(ctx, newDeleteRequest(stableTag)))
	commitVersion(t, writer, "two", "stable")
	require.Equal(t, "two", <-versions)
	cancel()
	require.ErrorIs(t, watch.Wait(), context.Canceled)
}

func TestReplacingACandidateCancelsUpdatesToIt(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	commitVersion(t, store, "one", "stable")
	startRollout := func(content string) protocol.TagRecord {
		commitVersion(t, store, content, "")
		change := protocol.RolloutChange{RequestID: protocol.GenerateRequestID(), Action: protocol.RolloutStart, Tag: stableTag, Source: getVersionReference(content)}
		_, err := store.Tags.ChangeRollout(t.Context(), change, func(event *protocol.TagEvent, _ *rollout.State, source object.Digest) error {
			event.Rollout.Candidate, event.Rollout.Sites = source, []string{"lab"}
			return nil
		})
		require.NoError(t, err)
		event, err := store.Tags.GetTag(t.Context(), stableTag)
		require.NoError(t, err)
		return event.GetSiteRecord("lab")
	}
	require.Zero(t, startRollout("two").RollbackSequence)
	replaced := startRollout("three")
	require.Equal(t, replaced.GetEventSequence(), replaced.RollbackSequence)

	ended, err := store.Tags.SetTag(t.Context(), newSetTagRequest("one", nil))
	require.NoError(t, err)
	actual, err := store.Tags.GetTag(t.Context(), stableTag)
	require.NoError(t, err)
	require.Equal(t, []uint64{ended.Sequence, ended.Sequence}, []uint64{actual.GetSiteRecord("lab").RollbackSequence, actual.ReleaseSequence})
}

func TestPromotionsOfOneVersionToDifferentTagsDoNotConflict(t *testing.T) {
	t.Parallel()
	const tagCount = 16
	store := newUpgradedStore(t)
	commitVersion(t, store, "one", "")
	initialRevision, err := store.KV.ReadRevision(t.Context())
	require.NoError(t, err)
	var group errgroup.Group
	for index := range tagCount {
		request := newSetTagRequest("one", nil)
		request.Target.Tag = fmt.Sprint("channel-", index)
		group.Go(func() error {
			_, err := store.Tags.SetTag(t.Context(), request)
			return err
		})
	}
	require.NoError(t, group.Wait())

	revision, err := store.KV.ReadRevision(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, tagCount, revision-initialRevision, "a rejected transaction takes a revision too")
}
