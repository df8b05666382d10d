package coordinator

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var testTag = protocol.Reference{Repository: "app", Tag: "stable"}

func newSigner(t *testing.T) (protocol.Signer, protocol.Trust) {
	t.Helper()
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	return protocol.Signer{ClusterID: "test", Key: key}, protocol.Trust{ClusterID: "test", SigningKeys: []ed25519.PublicKey{publicKey}}
}

func signResolution(signer protocol.Signer, sequence uint64) protocol.Resolution {
	version := fmt.Append(nil, "version ", sequence)
	record := protocol.TagRecord{Repository: testTag.Repository, Tag: testTag.Tag, Sequence: sequence, Version: object.ComputeDigest(version)}
	return protocol.Resolution{Record: protocol.Sign(signer, record), Version: version}
}

func TestTagsOnlyMoveForwardAcrossRestarts(t *testing.T) {
	t.Parallel()
	signer, trust := newSigner(t)
	otherSigner, otherTrust := newSigner(t)
	imageStore, err := store.Open(t.TempDir())
	require.NoError(t, err)
	config := Config{Transfers: transfer.Open(transfer.Config{Directory: t.TempDir()}), Store: imageStore, Trust: trust, Logger: slog.New(slog.DiscardHandler)}
	first, err := New(config)
	require.NoError(t, err)
	expected, err := first.recordResolution(testTag, signResolution(signer, 5), Release{})
	require.NoError(t, err)

	restarted, err := New(config)
	require.NoError(t, err)
	actual, err := restarted.recordResolution(testTag, signResolution(signer, 4), Release{})
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	mismatched := protocol.Resolution{Record: signResolution(signer, 7).Record, Version: []byte("another version")}
	restarted.queueTags(signResolution(signer, 6), signResolution(signer, 3), signResolution(otherSigner, 8), mismatched)
	require.Equal(t, uint64(6), restarted.receivedTags[testTag].Sequence)
	require.Equal(t, expected, restarted.Snapshot().Tags[testTag], "a record is visible only after it is persisted")

	_, err = restarted.recordResolution(protocol.Reference{Repository: "app", Tag: "other"}, signResolution(signer, 9), Release{})
	require.ErrorContains(t, err, "expected reference app:other")
	config.Trust = otherTrust
	otherCluster, err := New(config)
	require.NoError(t, err)
	require.Empty(t, otherCluster.Snapshot().Tags)
}

func TestWipedRobotIgnoresRelayedRecordsThatPrecedeItsTakeover(t *testing.T) {
	t.Parallel()
	signer, trust := newSigner(t)
	imageStore, err := store.Open(t.TempDir())
	require.NoError(t, err)
	c, err := New(Config{
		Transfers: transfer.Open(transfer.Config{Directory: t.TempDir()}), Store: imageStore, Trust: trust, Logger: slog.New(slog.DiscardHandler),
		MinSequences: map[string]uint64{testTag.String(): 6},
	})
	require.NoError(t, err)
	c.queueTags(signResolution(signer, 5))
	require.Empty(t, c.receivedTags)
	c.queueTags(signResolution(signer, 6))
	require.Equal(t, uint64(6), c.receivedTags[testTag].Sequence)
}

func TestRecordsApplyOnlyToTheirSite(t *testing.T) {
	t.Parallel()
	signer, trust := newSigner(t)
	imageStore, err := store.Open(t.TempDir())
	require.NoError(t, err)
	openAtSite := func(name string) *Coordinator {
		opened, err := New(Config{Transfers: transfer.Open(transfer.Config{Directory: t.TempDir()}), Store: imageStore, Trust: trust, Site: name, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		return opened
	}
	general := signResolution(signer, 5)
	pinned := protocol.Resolution{Version: []byte("pinned")}
	pinned.Record = protocol.Sign(signer, protocol.TagRecord{
		Repository: testTag.Repository, Tag: testTag.Tag, Sequence: 6, Version: object.ComputeDigest(pinned.Version), Site: "lab",
	})

	_, err = openAtSite("depot").recordResolution(testTag, pinned, Release{})
	require.ErrorContains(t, err, `expected site "depot", actual site "lab"`)
	_, err = openAtSite("depot").recordResolution(testTag, general, Release{})
	require.NoError(t, err)

	lab := openAtSite("lab")
	require.Empty(t, lab.Snapshot().Tags)
	for _, resolution := range []protocol.Resolution{general, pinned, general} {
		_, err = lab.recordResolution(testTag, resolution, Release{})
		require.NoError(t, err)
	}
	require.Equal(t, pinned, openAtSite("lab").Snapshot().Tags[testTag].Resolution)
	require.Empty(t, openAtSite("depot").Snapshot().Tags)
}

func TestReadThatContradictsAnEarlierRecordFails(t *testing.T) {
	t.Parallel()
	signer, trust := newSigner(t)
	imageStore, err := store.Open(t.TempDir())
	require.NoError(t, err)
	c, err := New(Config{Transfers: transfer.Open(transfer.Config{Directory: t.TempDir()}), Store: imageStore, Trust: trust, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	known, err := c.recordResolution(testTag, signResolution(signer, 5), Release{})
	require.NoError(t, err)

	reissued := signResolution(signer, 6)
	reissued.Record = protocol.Sign(signer, protocol.TagRecord{
		Repository: testTag.Repository, Tag: testTag.Tag, Sequence: 5, Version: object.ComputeDigest(reissued.Version),
	})
	for _, resolution := range []protocol.Resolution{signResolution(signer, 2), reissued} {
		_, err = c.recordResolution(testTag, resolution, known)
		require.ErrorContains(t, err, "the registry has lost moves of app:stable")
	}
}

func TestReporterSendsOnlyChangesInGroups(t *testing.T) {
	t.Parallel()
	reporter, followed := newReporter(), []protocol.Reference{testTag}
	snapshot := Snapshot{View: site.View{{Name: "a", FollowedTags: followed}, {Name: "b", FollowedTags: followed}}}
	actual, _ := reporter.buildMessage(snapshot, true)
	expected := protocol.LeaderMessage{Watch: []protocol.TagWatch{{Reference: testTag}}, Status: []protocol.StatusGroup{{Robots: []string{"a", "b"}, State: protocol.RobotState{AwaitedTags: followed}}}}
	require.Equal(t, expected, actual)

	snapshot.View[1].StallReason = "100 bytes are free"
	actual, _ = reporter.buildMessage(snapshot, true)
	expected = protocol.LeaderMessage{Status: []protocol.StatusGroup{{Robots: []string{"b"}, State: protocol.RobotState{AwaitedTags: followed, StallReason: "100 bytes are free"}}}}
	require.Equal(t, expected, actual)

	snapshot.View[1].StallReason = "99 bytes are free"
	_, hasChanges := reporter.buildMessage(snapshot, true)
	require.False(t, hasChanges)
}

func TestReporterSendsAgentOnceAndAbsenceWithTheNextChange(t *testing.T) {
	t.Parallel()
	reporter, agent := statusReporter{}, protocol.AgentInfo{Version: "2"}
	view := site.View{{Name: "a", KeyID: 1, Agent: agent}, {Name: "b", KeyID: 2, Agent: agent}}
	require.Equal(t, []protocol.StatusGroup{{Robots: []string{"a", "b"}, KeyIDs: []protocol.KeyID{1, 2}, Agent: agent}}, reporter.buildGroups(reporter.listChanges(view, false)))

	view = view[:1]
	require.Empty(t, reporter.listChanges(view, false))

	view[0].StallReason = "stalled"
	expected := []protocol.StatusGroup{
		{Robots: []string{"a"}, State: protocol.RobotState{StallReason: "stalled"}}, {Robots: []string{"b"}, State: protocol.RobotState{IsOffline: true}},
	}
	require.Equal(t, expected, reporter.buildGroups(reporter.listChanges(view, false)))
}

func TestPeerLeadsOnlyWithAGrantFromTheRegistry(t *testing.T) {
	t.Parallel()
	signer, trust := newSigner(t)
	otherSigner, _ := newSigner(t)
	c, states := &Coordinator{config: Config{Trust: trust, Site: "depot"}}, map[string]*peerState{}
	valid := protocol.LeaseGrant{Site: "depot", Leader: "peer", Epoch: 7}

	for _, test := range []struct {
		name     string
		grant    protocol.Signed[protocol.LeaseGrant]
		epoch    uint64
		expected site.Role
	}{
		{"no grant", protocol.Signed[protocol.LeaseGrant]{}, 7, site.RoleFollower},
		{"other key", protocol.Sign(otherSigner, valid), 7, site.RoleFollower},
		{"valid", protocol.Sign(signer, valid), 7, site.RoleLeader},
		{"higher epoch", protocol.Sign(signer, valid), 8, site.RoleFollower},
		{"other robot", protocol.Sign(signer, protocol.LeaseGrant{Site: "depot", Leader: "other", Epoch: 7}), 7, site.RoleFollower},
		{"isolated lease", protocol.Sign(signer, protocol.LeaseGrant{Site: "depot", Leader: "peer", Epoch: 7, IsIsolated: true}), 7, site.RoleFollower},
	} {
		state := publishedState{Member: site.Member{Lease: site.LeaseState{Role: site.RoleLeader, Epoch: test.epoch, Grant: test.grant}}}
		peers, _ := c.readPeers([]peer.Member{{Name: "peer", States: map[string][]byte{stateTopic: protocol.Marshal(state)}}}, states)
		require.Equal(t, test.expected, peers[0].Lease.Role, test.name)
	}
}
