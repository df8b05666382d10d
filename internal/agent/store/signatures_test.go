package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
	"github.com/wisp-registry/wisp/internal/publisher/publishertest"
)

func TestEveryProcessRequiresTheStoredPublisherKeys(t *testing.T) {
	ctx, directory := t.Context(), t.TempDir()
	agentStore, err := store.Open(directory)
	require.NoError(t, err)
	commandStore, err := store.OpenExisting(directory)
	require.NoError(t, err)
	require.NoError(t, agentStore.ConfigureActivation(true, nil))
	active := storetest.NewImage("first").MakeReady(t, agentStore, "app:stable", 1)
	ready := storetest.NewImage("second").MakeReady(t, agentStore, "app:stable", 2)
	statement, signer := publisher.Statement{Repository: "app", Version: ready.Version}, publishertest.NewSigner(t)
	otherRepository := store.Image{Reference: "other:stable", Version: ready.Version, Manifest: ready.Manifest, Sequence: 1}
	requireResult := func(expected error) {
		t.Helper()
		_, err := commandStore.ResolveImage("app@" + ready.Version.String())
		require.ErrorIs(t, err, expected)
		require.ErrorIs(t, commandStore.SetReady(ctx, ready), expected)
		require.ErrorIs(t, commandStore.BeginAnnouncement(ctx, ready), expected)
		require.ErrorIs(t, commandStore.SetReady(ctx, otherRepository), store.ErrUnsigned)
		_, err = commandStore.ResolveImage("app@" + active.Version.String())
		require.ErrorIs(t, err, store.ErrUnsigned)
	}

	require.NoError(t, agentStore.SetPublisherKeys([]publisher.Key{signer.Key}))
	require.ErrorIs(t, agentStore.RecordSignature(statement, []publisher.Signature{publishertest.NewSigner(t).SignStatement(statement)}), store.ErrUnsigned)
	requireResult(store.ErrUnsigned)
	_, err = commandStore.Activate(ctx, ready.Reference)
	require.ErrorIs(t, err, store.ErrUnsigned)

	require.NoError(t, agentStore.RecordSignature(statement, []publisher.Signature{signer.SignStatement(statement)}))
	for index := range byte(20) { // These do not displace the signature of a held image.
		absent := publisher.Statement{Repository: "app", Version: object.Digest{index}}
		require.NoError(t, agentStore.RecordSignature(absent, []publisher.Signature{signer.SignStatement(absent)}))
	}
	requireResult(nil)

	nextKey := publishertest.NewSigner(t).Key
	require.NoError(t, agentStore.SetPublisherKeys([]publisher.Key{nextKey, signer.Key}))
	requireResult(nil)
	require.NoError(t, agentStore.SetPublisherKeys([]publisher.Key{nextKey}))
	requireResult(store.ErrUnsigned)

	require.NoError(t, commandStore.SetPublisherKeys(nil)) // A write of release 3 has this effect.
	require.ErrorIs(t, agentStore.SetReady(ctx, ready), store.ErrUnsigned)
	requireResult(store.ErrUnsigned)
}

func TestActiveImageStartsOnlyWithASignatureOfThePresentKeys(t *testing.T) {
	t.Parallel()
	imageStore, err := store.Open(t.TempDir())
	require.NoError(t, err)
	active := storetest.NewImage("first").MakeReady(t, imageStore, "app:stable", 1)
	statement, view := publisher.Statement{Repository: "app", Version: active.Version}, store.NewMemberView(imageStore, nil)
	requireResult := func(expected error) {
		t.Helper()
		for _, reference := range []string{active.Reference, "app@" + active.Version.String(), store.FormatHeldReference(active.Version.String(), "")} {
			_, err := imageStore.ResolveImage(reference)
			require.ErrorIs(t, err, expected, reference)
		}
		images, err := imageStore.ListActiveImages(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected == nil, len(images) == 1)
		pointers, err := view.ListPointers(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected == nil, pointers[active.Reference].Active == active)
		require.Equal(t, expected != nil, view.IsUnused(t.Context(), active.Reference))
		require.Contains(t, pointers[active.Reference].ListImages(), active)
	}
	requireResult(nil)

	first, second := publishertest.NewSigner(t), publishertest.NewSigner(t)
	require.NoError(t, imageStore.SetPublisherKeys([]publisher.Key{first.Key}))
	requireResult(store.ErrUnsigned)
	require.NoError(t, imageStore.RecordSignature(statement, []publisher.Signature{first.SignStatement(statement)}))
	requireResult(nil)

	// The tag's record has a signature of the second key, so that key needs no network.
	resolution := protocol.Resolution{Signatures: []publisher.Signature{second.SignStatement(statement)}}
	_, err = imageStore.RecordTag(active.Reference, store.TagRecord{Sequence: 1, Version: active.Version, Signed: protocol.Marshal(resolution)})
	require.NoError(t, err)
	require.NoError(t, imageStore.SetPublisherKeys([]publisher.Key{second.Key}))
	requireResult(nil)
	require.NoError(t, imageStore.SetPublisherKeys([]publisher.Key{publishertest.NewSigner(t).Key}))
	requireResult(store.ErrUnsigned)
}

func TestRemovalOfAKeyKeepsTheSignaturesOfTheOthers(t *testing.T) {
	t.Parallel()
	first, second := publishertest.NewSigner(t), publishertest.NewSigner(t)
	for _, remaining := range []publisher.Key{first.Key, second.Key} {
		imageStore, err := store.Open(t.TempDir())
		require.NoError(t, err)
		active := storetest.NewImage("first").MakeReady(t, imageStore, "app:stable", 1)
		statement := publisher.Statement{Repository: "app", Version: active.Version}
		require.NoError(t, imageStore.SetPublisherKeys([]publisher.Key{first.Key, second.Key}))
		require.NoError(t, imageStore.RecordSignature(statement, []publisher.Signature{first.SignStatement(statement), second.SignStatement(statement)}))

		require.NoError(t, imageStore.SetPublisherKeys([]publisher.Key{remaining}))
		_, err = imageStore.ResolveImage(active.Reference)
		require.NoError(t, err)
	}
}

func TestSignatureOfTheTagRecordOutlastsTheLossOfTheStoredKeys(t *testing.T) {
	t.Parallel()
	directory, signer := t.TempDir(), publishertest.NewSigner(t)
	agentStore, err := store.Open(directory)
	require.NoError(t, err)
	active := storetest.NewImage("first").MakeReady(t, agentStore, "app:stable", 1)
	statement := publisher.Statement{Repository: "app", Version: active.Version}
	signatures := []publisher.Signature{signer.SignStatement(statement)}
	require.NoError(t, agentStore.SetPublisherKeys([]publisher.Key{signer.Key}))
	require.NoError(t, agentStore.RecordSignature(statement, signatures))
	_, err = agentStore.RecordTag(active.Reference, store.TagRecord{Sequence: 1, Version: active.Version, Signed: protocol.Marshal(protocol.Resolution{Signatures: signatures})})
	require.NoError(t, err)

	commandStore, err := store.OpenExisting(directory)
	require.NoError(t, err)
	require.NoError(t, commandStore.SetPublisherKeys(nil))
	_, err = agentStore.ResolveImage(active.Reference)
	require.NoError(t, err)
}

func TestDigestReferenceNeedsASignatureForItsRepository(t *testing.T) {
	t.Parallel()
	signer := publishertest.NewSigner(t)
	keys := []publisher.Key{signer.Key}
	for name, required := range map[string]store.PublisherKeys{"agent": {Keys: keys}, "reference": {RepositoryKeys: map[string][]publisher.Key{"app": keys}}} {
		t.Run(name, func(t *testing.T) {
			s := openStore(t, t.TempDir())
			var images []store.Image
			for index, content := range []string{"oldest", "previous", "active"} {
				images = append(images, storetest.NewImage(content).MakeReady(t, s, "app:stable", uint64(index+1)))
			}
			require.NoError(t, s.SetAllPublisherKeys(required))
			requireResult := func(expected error, repository string, image store.Image) {
				t.Helper()
				_, err := s.ResolveImage(repository + "@" + image.Version.String())
				require.ErrorIs(t, err, expected, repository)
			}
			addSignature := func(repository string, image store.Image) {
				statement := publisher.Statement{Repository: repository, Version: image.Version}
				require.NoError(t, s.RecordSignature(statement, []publisher.Signature{signer.SignStatement(statement)}))
			}

			for _, image := range images {
				for _, repository := range []string{"app", "unknown", ""} {
					requireResult(store.ErrUnsigned, repository, image)
				}
				addSignature("test/app", image)
				requireResult(store.ErrUnsigned, "app", image)
				addSignature("app", image)
				requireResult(nil, "app", image)
				requireResult(nil, "", image)
			}
		})
	}
}

func TestAnotherProcessActivatesAnImageThatARepositoryKeyHasSigned(t *testing.T) {
	t.Parallel()
	directory, signer := t.TempDir(), publishertest.NewSigner(t)
	s := openStore(t, directory)
	require.NoError(t, s.ConfigureActivation(true, nil))
	storetest.NewImage("first").MakeReady(t, s, "wisp-site/depot/maps:current", 1)
	ready := storetest.NewImage("second").MakeReady(t, s, "wisp-site/depot/maps:current", 2)
	statement := publisher.Statement{Repository: "wisp-site/depot/maps", Version: ready.Version}
	require.NoError(t, s.SetAllPublisherKeys(store.PublisherKeys{
		Keys:           []publisher.Key{publishertest.NewSigner(t).Key},
		RepositoryKeys: map[string][]publisher.Key{store.FormatAnySiteRepository("maps"): {signer.Key}},
	}))
	require.NoError(t, s.RecordSignature(statement, []publisher.Signature{signer.SignStatement(statement)}))

	active, err := openStore(t, directory).Activate(t.Context(), ready.Reference)
	require.NoError(t, err)
	require.Equal(t, ready, active)
}
