package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// nameVersion makes stableTag name the version with content: by action, or by SetTag if action is empty.
func nameVersion(t *testing.T, store *metadata.Store, action protocol.RolloutAction, content string) (err error) {
	change := protocol.RolloutChange{RequestID: protocol.GenerateRequestID(), Action: action, Tag: stableTag, Source: getVersionReference(content)}
	switch action {
	case "":
		_, err = store.Tags.SetTag(t.Context(), newSetTagRequest(content, nil))
		return err
	case protocol.RolloutRollBack:
		change.Source = protocol.Reference{}
	}
	_, err = store.Tags.ChangeRollout(t.Context(), change, func(event *protocol.TagEvent, _ *rollout.State, source object.Digest) error {
		switch action {
		case protocol.RolloutStart:
			event.Rollout.Candidate = source
		case protocol.RolloutPin:
			event.Rollout.Pins = map[string]object.Digest{"depot": source}
		default:
			event.Version = getVersionReference(content).Digest
		}
		return nil
	})
	return err
}

func TestEveryWayOfNamingAVersionExcludesItsDeletion(t *testing.T) {
	t.Parallel()
	for _, action := range []protocol.RolloutAction{"", protocol.RolloutStart, protocol.RolloutPin, protocol.RolloutRollBack} {
		backend := metadatatest.StartFaultyBackend(t)
		store := metadatatest.OpenStore(t, backend, "node1")
		require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
		commitVersion(t, store, "first", "stable")
		for _, delayed := range []string{"nothing", "tag change", "deletion"} {
			t.Run(string(action)+" with delay of "+delayed, func(t *testing.T) {
				// The version is the candidate of a rollout that a move has ended.
				content := "candidate for " + delayed
				commitVersion(t, store, content, "")
				require.NoError(t, nameVersion(t, store, protocol.RolloutStart, content))
				commitVersion(t, store, content, "stable")
				commitVersion(t, store, "successor of "+content, "stable")
				deleteVersion := func() error {
					return store.Versions.DeleteVersion(t.Context(), newDeleteRequest(getVersionReference(content)))
				}

				switch delayed {
				case "deletion":
					backend.Interceptors <- func(clientv3.Op) { require.NoError(t, nameVersion(t, store, action, content)) }
					requireCode(t, protocol.CodeConflict, deleteVersion())
					return
				case "tag change":
					backend.Interceptors <- func(clientv3.Op) { require.NoError(t, deleteVersion()) }
				default:
					require.NoError(t, deleteVersion())
				}
				requireCode(t, protocol.CodeNotFound, nameVersion(t, store, action, content))
			})
		}
	}
}

func TestSiteSequencesOfAnEarlierEventAreIgnored(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	commitVersion(t, store, "first", "stable")
	// release2State keeps the fields that it lacks when it is rewritten.
	type release2State struct {
		Event protocol.TagEvent `cbor:"1,keyasint"`
	}
	_, err := kv.NewTable[release2State](store.KV, "tags").Update(t.Context(), stableTag.String(), func(state release2State) release2State {
		state.Event.Sequence, state.Event.RetrySequence = 2, 2
		return state
	})
	require.NoError(t, err)
	event, err := store.Tags.GetTag(t.Context(), stableTag)
	require.NoError(t, err)
	require.EqualValues(t, 2, event.GetSiteRecord("depot").RetrySequence)
}
