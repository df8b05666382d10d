package ingest_test

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

var (
	testTarget  = protocol.Reference{Repository: "robot/app", Tag: "stable"}
	testContent = []byte("file content")
	testFile    = object.ComputeInfo(testContent)
)

type fixture struct {
	*ingest.Service
	t    *testing.T
	node *server.Node
}

func newFixture(t *testing.T) fixture {
	t.Parallel()
	node := servertest.Start(t, 1).Nodes[0]
	return fixture{ingest.New(node.Metadata, node.Packs), t, node}
}

// storeVersion stores the pages of a version that references files, but not the files.
func (f fixture) storeVersion(files ...object.Info) object.Digest {
	entries := []manifest.Entry{{Path: manifest.RootPath, Type: manifest.TypeDirectory}}
	for index, file := range files {
		entries = append(entries, manifest.Entry{Path: string(rune('a' + index)), Type: manifest.TypeRegular, Size: file.Size, Digest: file.Digest})
	}
	writer := f.node.Packs.NewWriter()
	defer writer.Close()
	root, err := manifest.Store(f.t.Context(), writer, &manifest.Manifest{Config: []byte("{}"), Entries: entries})
	require.NoError(f.t, err)
	version, err := manifest.StoreVersion(f.t.Context(), writer, &manifest.Version{Platforms: []manifest.PlatformManifest{{Platform: "linux/amd64", Manifest: root}}})
	require.NoError(f.t, errors.Join(err, writer.Commit(f.t.Context())))
	return version
}

func (f fixture) encodeUpload(info object.Info, content []byte) []byte {
	var body bytes.Buffer
	encoder, err := zstd.NewWriter(&body)
	require.NoError(f.t, err)
	require.NoError(f.t, errors.Join(object.WriteStreamObject(encoder, info, bytes.NewReader(content)), encoder.Close()))
	return body.Bytes()
}

func (f fixture) uploadTestFile() error {
	return f.UploadObjects(f.t.Context(), bytes.NewReader(f.encodeUpload(testFile, testContent)))
}

func (f fixture) commitVersion(target protocol.Reference, version object.Digest) (protocol.CommitResponse, error) {
	return f.CommitVersion(f.t.Context(), protocol.CommitRequest{RequestID: protocol.GenerateRequestID(), Target: target, Version: version})
}

func (f fixture) requireCode(expected protocol.Code, err error) {
	require.True(f.t, protocol.HasCode(err, expected), "expected code %s, actual error: %v", expected, err)
}

func (f fixture) requireNoVersion() {
	images, err := f.node.Metadata.Versions.ListImages(f.t.Context(), "")
	require.NoError(f.t, err)
	require.Empty(f.t, images)
}

func TestCommitRequiresEveryPageAndFile(t *testing.T) {
	f := newFixture(t)
	version, absent := f.storeVersion(testFile), object.Digest{1}
	encoded, err := (&manifest.Version{Platforms: []manifest.PlatformManifest{{Platform: "linux/amd64", Manifest: absent}}}).Encode()
	require.NoError(t, err)
	withoutPages := object.ComputeInfo(encoded)
	require.NoError(t, f.UploadObjects(t.Context(), bytes.NewReader(f.encodeUpload(withoutPages, encoded))))
	for incomplete, expected := range map[object.Digest]object.Digest{absent: absent, withoutPages.Digest: absent, version: testFile.Digest} {
		actual, err := f.commitVersion(testTarget, incomplete)
		require.NoError(t, err)
		require.Equal(t, protocol.CommitResponse{Missing: []object.Digest{expected}}, actual)
	}
	f.requireNoVersion()

	require.NoError(t, f.uploadTestFile())
	actual, err := f.commitVersion(testTarget, version)
	require.NoError(t, err)
	require.Equal(t, protocol.CommitResponse{Sequence: 1}, actual)
}

func TestCommitRefusesInversionObjectss(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.uploadTestFile())
	wrongSize := object.Info{Digest: testFile.Digest, Size: 1}
	for expected, version := range map[string]object.Digest{
		"stated size 1, actual size 12": f.storeVersion(wrongSize),
		"with sizes 12 and 1":           f.storeVersion(testFile, wrongSize),
		"invalid manifest":              testFile.Digest,
	} {
		_, err := f.commitVersion(testTarget, version)
		f.requireCode(protocol.CodeInvalid, err)
		require.ErrorContains(t, err, expected)
	}
	for _, target := range []protocol.Reference{{}, {Repository: "robot/app", Digest: testFile.Digest}} {
		_, err := f.commitVersion(target, f.storeVersion(testFile))
		f.requireCode(protocol.CodeInvalid, err)
	}
	f.requireNoVersion()
}

func TestCommitSucceedsWhileGenerationChanges(t *testing.T) {
	f := newFixture(t)
	version := f.storeVersion()
	var group errgroup.Group
	for range 50 {
		group.Go(func() error {
			_, err := f.commitVersion(testTarget, version)
			return err
		})
		generation, err := f.node.Metadata.Versions.GetGeneration(t.Context())
		require.NoError(t, err)
		_, err = f.node.Metadata.KV.Commit(t.Context(), kv.Transaction{Then: []kv.Operation{f.node.Metadata.Versions.IncrementGeneration(generation)}})
		require.NoError(t, err)
	}
	require.NoError(t, group.Wait())
}

func TestInvalidUploadStoresNothing(t *testing.T) {
	f := newFixture(t)
	valid, otherContent := f.encodeUpload(testFile, testContent), bytes.ToUpper(testContent)
	oversizedWindow := []byte{0x28, 0xb5, 0x2f, 0xfd, 0, 20 << 3, 1, 0, 0}
	for _, body := range [][]byte{testContent, valid[:len(valid)/2], f.encodeUpload(testFile, otherContent), oversizedWindow} {
		f.requireCode(protocol.CodeInvalid, f.UploadObjects(t.Context(), bytes.NewReader(body)))
	}
	expected := protocol.DigestList{Digests: []object.Digest{testFile.Digest, object.ComputeDigest(otherContent)}}
	actual, err := f.FindMissing(t.Context(), protocol.MissingRequest{Digests: expected.Digests})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestRequestsPastLimitsAreRefused(t *testing.T) {
	f := newFixture(t)
	_, err := f.FindMissing(t.Context(), protocol.MissingRequest{Digests: make([]object.Digest, protocol.MaxDigestCount+1)})
	f.requireCode(protocol.CodeInvalid, err)

	body := f.encodeUpload(testFile, testContent)
	var uploads errgroup.Group
	var stalledWriters []*io.PipeWriter
	for range 32 {
		reader, writer := io.Pipe()
		uploads.Go(func() error { return f.UploadObjects(t.Context(), reader) })
		_, err := writer.Write(body[:1])
		require.NoError(t, err)
		stalledWriters = append(stalledWriters, writer)
	}
	f.requireCode(protocol.CodeOverloaded, f.uploadTestFile())
	for _, writer := range stalledWriters {
		writer.CloseWithError(io.ErrClosedPipe)
	}
	require.Error(t, uploads.Wait())
	require.NoError(t, f.uploadTestFile())
}
