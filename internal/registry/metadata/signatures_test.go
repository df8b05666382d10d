package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
	"github.com/wisp-registry/wisp/internal/publisher/publishertest"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func addSignature(t *testing.T, store *metadata.Store, version protocol.Reference, repository string) (publisher.Signature, error) {
	statement := publisher.Statement{Repository: repository, Version: version.Digest}
	signature := publishertest.NewSigner(t).SignStatement(statement)
	request := protocol.AddSignatureRequest{RequestID: protocol.GenerateRequestID(), Reference: version, Statement: statement.Encode(), Signature: signature}
	return signature, store.Versions.AddSignature(t.Context(), request)
}

func requireSignatures(t *testing.T, store *metadata.Store, reference protocol.Reference, expected ...publisher.Signature) {
	t.Helper()
	resolution, err := store.Tags.Resolve(t.Context(), reference)
	require.NoError(t, err)
	require.Equal(t, expected, resolution.Signatures)

	signedSize := len(protocol.Marshal(resolution))
	resolution.Signatures = nil
	require.LessOrEqual(t, signedSize-len(protocol.Marshal(resolution)), 76*len(expected))
}

func TestSignaturesSurvivePushesPromotionsAndRestores(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	version := getVersionReference("one")
	tag, promoted := protocol.Reference{Repository: version.Repository, Tag: "stable"}, protocol.Reference{Repository: "production", Tag: "stable"}
	commitVersion(t, store, "one", "")
	own, err := addSignature(t, store, version, version.Repository)
	require.NoError(t, err)
	forProduction, err := addSignature(t, store, version, promoted.Repository)
	require.NoError(t, err)

	commitVersion(t, store, "one", tag.Tag)
	for range 2 {
		_, err = store.Tags.SetTag(t.Context(), protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: tag, Target: promoted})
		require.NoError(t, err)
	}
	for _, store := range []*metadata.Store{store, restoreRecords(t, exportRecords(t, store))} {
		requireSignatures(t, store, version, own)
		requireSignatures(t, store, tag, own)
		requireSignatures(t, store, promoted, forProduction)
		requireSignatures(t, store, protocol.Reference{Repository: promoted.Repository, Digest: version.Digest}, forProduction)
	}
	commitVersion(t, store, "two", tag.Tag)
	requireSignatures(t, store, tag)
}

func TestSignatureBeyondTheLimitIsRefused(t *testing.T) {
	t.Parallel()
	store, version := metadatatest.NewStore(t), getVersionReference("one")
	_, err := addSignature(t, store, version, version.Repository)
	requireCode(t, protocol.CodeNotFound, err)
	commitVersion(t, store, "one", "")
	_, err = addSignature(t, store, version, "Invalid Name")
	requireCode(t, protocol.CodeInvalid, err)

	expected := make([]publisher.Signature, publisher.MaxSignatureCount)
	for index := range expected {
		expected[index], err = addSignature(t, store, version, version.Repository)
		require.NoError(t, err)
	}
	_, err = addSignature(t, store, version, version.Repository)
	requireCode(t, protocol.CodeConflict, err)
	requireSignatures(t, store, version, expected...)
}

func TestRepeatedSigningLeavesRoomForAnotherKey(t *testing.T) {
	t.Parallel()
	store, version, signer := metadatatest.NewStore(t), getVersionReference("one"), publishertest.NewSigner(t)
	commitVersion(t, store, "one", "")
	statement := publisher.Statement{Repository: version.Repository, Version: version.Digest}
	var signatures []publisher.Signature
	for index := range 2 * publisher.MaxSignatureCount {
		signatures = append(signatures, signer.SignStatement(statement))
		request := protocol.AddSignatureRequest{RequestID: protocol.GenerateRequestID(), Reference: version, Statement: statement.Encode(), Signature: signatures[index]}
		require.NoError(t, store.Versions.AddSignature(t.Context(), request))
	}
	ofNextKey, err := addSignature(t, store, version, version.Repository)
	require.NoError(t, err)
	requireSignatures(t, store, version, signatures[0], ofNextKey)
}
