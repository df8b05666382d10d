package store_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

const reference = "robot:stable"

func openStore(t testing.TB, dataDirectory string) *store.Store {
	t.Helper()
	opened, err := store.Open(dataDirectory)
	require.NoError(t, err)
	return opened
}

func newBatch(t testing.TB, s *store.Store) *store.Batch {
	t.Helper()
	batch, err := s.NewBatch()
	require.NoError(t, err)
	t.Cleanup(func() { batch.Close() })
	return batch
}

func putText(t testing.TB, batch *store.Batch, content string) object.Digest {
	t.Helper()
	info, err := batch.PutObject(t.Context(), strings.NewReader(content))
	require.NoError(t, err)
	return info.Digest
}

func computeDigest(content string) object.Digest { return object.ComputeDigest([]byte(content)) }

// selectStored returns those of contents that s holds.
func selectStored(t testing.TB, s *store.Store, contents ...string) []string {
	t.Helper()
	return slices.DeleteFunc(contents, func(content string) bool {
		missing, err := s.FindMissing(t.Context(), []object.Digest{computeDigest(content)})
		require.NoError(t, err)
		return len(missing) > 0
	})
}

func listImages(t testing.TB, s *store.Store) []store.Image {
	t.Helper()
	images, err := s.ListImages(t.Context())
	require.NoError(t, err)
	return images
}

func getInventory(t testing.TB, s *store.Store) store.Inventory {
	t.Helper()
	inventory, err := s.GetInventory(t.Context())
	require.NoError(t, err)
	return inventory
}

func listHeldManifests(images ...store.Image) (held []store.HeldManifest) {
	for _, image := range images {
		held = append(held, store.HeldManifest{Version: image.Version, Manifest: image.Manifest})
	}
	return held
}

func TestOpenCreatesPrivateVersionedStore(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	_, err := store.OpenExisting(dataDirectory)
	require.ErrorIs(t, err, fs.ErrNotExist)

	openStore(t, dataDirectory)
	info, err := os.Stat(store.GetDirectory(dataDirectory))
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o700), info.Mode().Perm())

	require.NoError(t, os.WriteFile(filepath.Join(store.GetDirectory(dataDirectory), "state.json"), []byte(`{"format_version": 3}`), 0o600))
	_, err = store.Open(dataDirectory)
	require.ErrorContains(t, err, "expected format version 2, actual format version 3")
}

func TestBatchPublishesObjectsOnCommit(t *testing.T) {
	t.Parallel()
	s := openStore(t, t.TempDir())
	batch := newBatch(t, s)
	digest := putText(t, batch, "committed")
	putText(t, batch, "committed")
	content, err := object.ReadAll(t.Context(), batch, digest, 100)
	require.NoError(t, err)
	require.Equal(t, "committed", string(content))
	_, err = s.OpenObject(t.Context(), digest)
	require.ErrorIs(t, err, object.ErrNotFound)

	_, err = batch.PutObject(t.Context(), io.MultiReader(strings.NewReader("truncated"), iotest.ErrReader(io.ErrUnexpectedEOF)))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.NoError(t, batch.Commit(t.Context()))
	putText(t, batch, "discarded")
	require.NoError(t, batch.Close())
	require.Equal(t, []string{"committed"}, selectStored(t, s, "committed", "truncated", "discarded"))
}

func TestBatchIsReadableDuringAutomaticCommits(t *testing.T) {
	t.Parallel()
	const objectCount = 9000
	s := openStore(t, t.TempDir())
	batch := newBatch(t, s)
	digests := make([]object.Digest, objectCount)
	var group errgroup.Group
	group.SetLimit(8)
	for index := range objectCount {
		group.Go(func() error {
			info, err := batch.PutObject(t.Context(), strings.NewReader(fmt.Sprint(index)))
			if digests[index] = info.Digest; err == nil {
				_, err = object.ReadAll(t.Context(), batch, info.Digest, info.Size)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	testenv.WaitUntil(t, func() bool {
		missing, err := s.FindMissing(t.Context(), digests)
		return err == nil && len(missing) < objectCount/2
	})

	require.NoError(t, batch.Commit(t.Context()))
	missing, err := s.VerifyObjects(t.Context(), digests)
	require.NoError(t, err)
	require.Empty(t, missing)
}

func TestCloseWaitsForAStartedCommit(t *testing.T) {
	t.Parallel()
	s := openStore(t, t.TempDir())
	batch := newBatch(t, s)
	putText(t, batch, "committed")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	batch.StartCommit(ctx)
	require.NoError(t, batch.Close())
	require.Equal(t, []string{"committed"}, selectStored(t, s, "committed"))
}

func TestFailureOfAStartedCommitIsReportedAndLosesNoObject(t *testing.T) {
	t.Parallel()
	s := openStore(t, t.TempDir())
	batch := newBatch(t, s)
	shard := filepath.Dir(s.GetObjectPath(putText(t, batch, "staged")))
	require.NoError(t, os.Remove(shard))
	batch.StartCommit(t.Context())
	require.ErrorIs(t, batch.Commit(t.Context()), os.ErrNotExist)
	_, err := batch.PutObject(t.Context(), strings.NewReader("refused"))
	require.ErrorIs(t, err, os.ErrNotExist)

	require.NoError(t, os.Mkdir(shard, 0o700))
	require.NoError(t, batch.Commit(t.Context()))
	require.Equal(t, []string{"staged"}, selectStored(t, s, "staged", "refused"))
}

func TestBatchSharesTheHashOfAReaderOnlyFromItsStart(t *testing.T) {
	t.Parallel()
	batch := newBatch(t, openStore(t, t.TempDir()))
	for offset, expected := range []string{"text", "ext"} {
		content := object.NewVerifyingReader(strings.NewReader("text"), object.ComputeInfo([]byte("text")))
		_, err := io.CopyN(io.Discard, content, int64(offset))
		require.NoError(t, err)
		require.Equal(t, offset == 0, object.NewHashingReader(content) == content)
		info, err := batch.PutObject(t.Context(), content)
		require.NoError(t, err)
		require.Equal(t, object.ComputeInfo([]byte(expected)), info)
	}
	_, err := batch.PutObject(t.Context(), object.NewVerifyingReader(strings.NewReader("test"), object.ComputeInfo([]byte("text"))))
	require.ErrorIs(t, err, object.ErrCorrupt)
}

func TestBatchPreservesSparseContent(t *testing.T) {
	t.Parallel()
	s := openStore(t, t.TempDir())
	pacedBatch, err := s.NewPacedBatch()
	require.NoError(t, err)
	defer pacedBatch.Close()
	batches := []*store.Batch{newBatch(t, s), pacedBatch}
	rapid.Check(t, func(t *rapid.T) {
		expected := drawSparseContent(t)
		batch := batches[rapid.IntRange(0, 1).Draw(t, "batchIndex")]
		info, err := batch.PutObject(t.Context(), iotest.HalfReader(bytes.NewReader(expected)))
		require.NoError(t, err)
		actual, err := object.ReadAll(t.Context(), batch, info.Digest, info.Size)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	})
}

func drawSparseContent(t *rapid.T) []byte {
	content := []byte{}
	for range rapid.IntRange(0, 6).Draw(t, "runCount") {
		length := rapid.IntRange(0, 5).Draw(t, "blockCount")<<15 + rapid.IntRange(0, 2).Draw(t, "extraLength")
		content = append(content, bytes.Repeat([]byte{rapid.ByteRange(0, 1).Draw(t, "value")}, length)...)
	}
	return content
}

func TestZeroRunsBecomeHoles(t *testing.T) {
	t.Parallel()
	s := openStore(t, t.TempDir())
	batch := newBatch(t, s)
	digest := putText(t, batch, strings.Repeat("data"+strings.Repeat("\x00", 8<<20), 2))
	require.NoError(t, batch.Commit(t.Context()))
	_, err := object.ReadAll(t.Context(), s, digest, 32<<20)
	require.NoError(t, err)
	var stat unix.Stat_t
	require.NoError(t, unix.Stat(s.GetObjectPath(digest), &stat))
	require.Less(t, stat.Blocks*512, int64(1<<20))
}

func TestCopySparsePreservesContent(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "file")
	rapid.Check(t, func(t *rapid.T) {
		expected := drawSparseContent(t)
		file, err := os.Create(path)
		require.NoError(t, err)
		defer os.Remove(path)
		defer file.Close()
		require.NoError(t, store.CopySparse(file, iotest.HalfReader(bytes.NewReader(expected))))
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	})
}

func TestRecordTagKeepsHighestSequence(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	var group errgroup.Group
	for sequence := range uint64(8) {
		group.Go(func() error {
			s, err := store.Open(dataDirectory)
			if err == nil {
				_, err = s.RecordTag(reference, store.TagRecord{Sequence: sequence, Signed: []byte{byte(sequence)}})
			}
			return err
		})
	}
	require.NoError(t, group.Wait())

	s, expected := openStore(t, dataDirectory), store.TagRecord{Sequence: 7, Signed: []byte{7}}
	actual, err := s.RecordTag(reference, store.TagRecord{Sequence: 3})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	tags, err := s.ListTags()
	require.NoError(t, err)
	require.Equal(t, map[string]store.TagRecord{reference: expected}, tags)
}

func TestSetReadyRequiresCompleteImageAndCurrentSequence(t *testing.T) {
	t.Parallel()
	s := openStore(t, t.TempDir())
	first := storetest.NewImage("a").MakeReady(t, s, reference, 1)
	batch := newBatch(t, s)
	second := storetest.NewImage("a", "b").PutObjects(t, batch, reference, 2)
	require.ErrorIs(t, s.SetReady(t.Context(), second), store.ErrIncomplete)

	require.NoError(t, batch.Commit(t.Context()))
	require.NoError(t, os.Remove(s.GetObjectPath(computeDigest("b"))))
	require.ErrorIs(t, s.SetReady(t.Context(), second), store.ErrIncomplete)
	mismatched := store.Image{Reference: reference, Version: second.Version, Manifest: first.Manifest, Sequence: 2}
	require.ErrorContains(t, s.SetReady(t.Context(), mismatched), "does not contain manifest")
	require.Equal(t, []store.Image{first}, listImages(t, s))

	putText(t, batch, "b")
	require.NoError(t, batch.Commit(t.Context()))
	require.NoError(t, s.SetReady(t.Context(), second))
	require.ErrorIs(t, s.SetReady(t.Context(), first), store.ErrStaleSequence)
	require.Equal(t, []store.Image{second}, listImages(t, s))

	first.Sequence = 3 // A rollback.
	require.NoError(t, s.SetReady(t.Context(), first))
	require.Equal(t, []store.Image{first}, listImages(t, s))
	require.Equal(t, listHeldManifests(first, second), getInventory(t, s).Manifests)
}

func TestOpenImageResolvesTagsAndHeldDigests(t *testing.T) {
	t.Parallel()
	s := openStore(t, t.TempDir())
	previous := storetest.NewImage("previous").MakeReady(t, s, reference, 1)
	storetest.NewImage("current").MakeReady(t, s, reference, 2)
	for name, expectedPath := range map[string]string{reference: "current", "robot@" + previous.Version.String(): "previous"} {
		pinned, err := s.OpenImage(t.Context(), name)
		require.NoError(t, err)
		require.NotNil(t, pinned.Manifest.FindEntry(expectedPath))
		require.NoError(t, pinned.Close())
	}
	_, err := s.OpenImage(t.Context(), "robot:absent")
	require.ErrorIs(t, err, store.ErrImageNotFound)
}
