package store

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const modelReference = "app:stable"

var modelSigner = protocol.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}

// activationModel drives the state machine of one reference, and knows what has happened to each version.
type activationModel struct {
	*testing.T
	random *rand.Rand
	state  *state
	site   string
	record protocol.TagRecord
	// withdrawn is what the registry knows, of which record has the end.
	withdrawn []protocol.WithdrawnVersion
	// releases are the site's versions that no rollback has undone, oldest first.
	releases  []object.Digest
	hasPassed map[object.Digest]bool
	// lastPassed is the latest version that passed, or that had passed before and was returned to.
	lastPassed object.Digest
	isLocked   bool
	trace      []string
}

func (m *activationModel) getPointer() Pointer { return m.state.Pointers[modelReference] }

func (m *activationModel) isWithdrawn(image Image) bool {
	return m.record.Withdrawn.HasVersion(image.Version)
}

// recordRelease gives the robot the record of the last of m.releases.
func (m *activationModel) recordRelease(isRetry bool) {
	m.record.Sequence, m.record.Version = m.record.Sequence+1, m.releases[len(m.releases)-1]
	m.removeWithdrawal(m.record.Version)
	m.record = m.record.WithWithdrawals(protocol.NewWithdrawalList(m.withdrawn))
	if isRetry {
		m.record.RetrySequence = m.record.Sequence
	}
	m.storeRecord()
}

func (m *activationModel) storeRecord() {
	m.state.setTag(modelReference, TagRecord{
		Site: m.site, Sequence: m.record.Sequence, Version: m.record.Version, RetrySequence: m.record.RetrySequence,
		Signed: protocol.Marshal(protocol.Resolution{Record: protocol.Sign(modelSigner, m.record)}),
	})
}

// releaseVersion is a push, or the start of a rollout.
func (m *activationModel) releaseVersion() {
	m.releases = slices.Compact(append(m.releases, object.Digest{byte(1 + m.random.IntN(maxPassedImageCount))}))
	m.recordRelease(true)
}

// withdrawVersion is the rollback of a push, which is a retry, or of a rollout, which is not.
func (m *activationModel) withdrawVersion() {
	if len(m.releases) > 1 {
		m.appendWithdrawal(m.record.Version)
		m.releases = m.releases[:len(m.releases)-1]
		m.recordRelease(m.random.IntN(2) == 0)
	}
}

// appendWithdrawal lists versions in the next record.
func (m *activationModel) appendWithdrawal(versions ...object.Digest) {
	for _, version := range versions {
		m.removeWithdrawal(version)
		m.withdrawn = append(m.withdrawn, protocol.WithdrawnVersion{Version: version, Sequence: m.record.Sequence + 1})
	}
}

func (m *activationModel) removeWithdrawal(version object.Digest) {
	m.withdrawn = slices.DeleteFunc(m.withdrawn, func(entry protocol.WithdrawnVersion) bool { return entry.Version == version })
}

// answerQuery gives the robot the registry's answer, if it has unconfirmed withdrawals.
func (m *activationModel) answerQuery() {
	stored, result := m.state.Tags[modelReference], protocol.WithdrawalResult{Site: m.site, Sequence: m.record.Sequence}
	for _, entry := range m.withdrawn {
		result.Withdrawn = append(result.Withdrawn, entry.Version)
	}
	if len(stored.UnconfirmedWithdrawals) > 0 {
		m.state.confirmWithdrawals(modelReference, stored.UnlistedWithdrawals, result)
	}
}

func (m *activationModel) finishDownload() {
	require.NoError(m, m.state.setPointer(Image{Reference: modelReference, Version: m.record.Version, Manifest: m.record.Version, Sequence: m.record.Sequence}))
}

// getPreconditions allows every held image.
func (m *activationModel) getPreconditions() (present preconditions) {
	for _, record := range m.state.Manifests {
		present.verified = append(present.verified, record.HeldManifest)
	}
	return present
}

func (m *activationModel) collectImages() {
	required := m.state.listRequiredImages()
	m.state.Manifests = slices.DeleteFunc(m.state.Manifests, func(record manifestRecord) bool {
		return !slices.ContainsFunc(required, func(image Image) bool { return image.Version == record.Version })
	})
}

func (m *activationModel) runSteps(failure error) {
	for m.state.describeReference(modelReference).NeedsStep() && (!m.isLocked || m.getPointer().Phase == PhaseChecking) {
		p := m.getPointer()
		m.state.finishStep(&p, failure)
		m.state.Pointers[modelReference] = p
		if p.Phase == PhaseHealthy {
			m.hasPassed[p.Active.Version], m.lastPassed = true, p.Active.Version
		}
		if failure != nil && p.Failure != "" && !m.hasPassed[p.Active.Version] {
			require.False(m, m.holdsPassedImage(), "a failed image stays although another has passed: %q", m.trace)
		}
		if failure != nil || m.random.IntN(4) == 0 {
			return
		}
	}
}

// holdsPassedImage reports whether a complete image has passed, and is neither withdrawn nor rejected.
func (m *activationModel) holdsPassedImage() bool {
	p := m.getPointer()
	return slices.ContainsFunc(m.state.Manifests, func(record manifestRecord) bool {
		image := Image{Version: record.Version, Manifest: record.Manifest}
		return m.hasPassed[image.Version] && !m.isWithdrawn(image) && p.findRejection(image) == ""
	})
}

// activatePending also checks the invariants of an activation.
func (m *activationModel) activatePending() {
	before := m.getPointer().Active
	_, err := m.state.activatePending(m.getPreconditions())
	require.NoError(m, err)
	p := m.getPointer()
	require.True(m, m.state.isComplete(p.Active), "the active image is incomplete: %q", m.trace)
	if p.Active.Version != before.Version {
		require.False(m, m.isWithdrawn(p.Active), "a withdrawn version was started: %q", m.trace)
	}
	if p.Active.Version != before.Version && !p.IsCurrentActive() {
		require.True(m, m.hasPassed[p.Active.Version], "the fallback has never passed: %q", m.trace)
		if last := (Image{Version: m.lastPassed, Manifest: m.lastPassed}); m.state.isComplete(last) && !m.isWithdrawn(last) && p.findRejection(last) == "" {
			require.Equal(m, m.lastPassed, p.Active.Version, "the fallback is not the last image that passed: %q", m.trace)
		}
	}
	if p.Active.Version != before.Version && p.Active.Version == p.Fallback.Version {
		m.lastPassed = p.Active.Version
	}
	if p.Current.Sequence == m.record.Sequence {
		require.False(m, m.isWithdrawn(p.Active), "a withdrawn version stays active: %q", m.trace)
		require.Empty(m, p.findRejection(p.Active), "a rejected version stays active without steps: %q", m.trace)
	}
	isModified, _ := m.state.activatePending(m.getPreconditions())
	require.False(m, isModified, "the selection is not stable: %q", m.trace)
}

func TestActivationInvariantsHoldForRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(400) {
		m := &activationModel{T: t, random: rand.New(rand.NewPCG(seed, 0)), state: newState(), hasPassed: map[object.Digest]bool{}}
		m.state.CheckedReferences = []string{modelReference}
		m.releaseVersion()
		for m.finishDownload(); m.lastPassed.IsZero(); {
			m.runSteps(nil)
		}
		operations := map[string]func(){
			"release": m.releaseVersion, "withdraw": m.withdrawVersion, "download": m.finishDownload, "collect": m.collectImages,
			"pass": func() { m.runSteps(nil) }, "fail": func() { m.runSteps(errors.New("exit status 1")) },
			"lock": func() { m.isLocked = true }, "unlock": func() { m.isLocked = false },
		}
		names := []string{"release", "release", "withdraw", "download", "download", "download", "collect", "pass", "pass", "fail", "fail", "lock", "unlock", "unlock"}
		for range 150 {
			name := names[m.random.IntN(len(names))]
			operations[name]()
			m.trace = append(m.trace, fmt.Sprintf("%s (tag %d, active %d)", name, m.record.Version[0], m.getPointer().Active.Version[0]))
			if !m.isLocked {
				m.activatePending()
			}
		}
	}
}

// newModelWithHistory releases and activates the versions 1 to count, of which only failingVersion fails its steps.
func newModelWithHistory(t *testing.T, count, failingVersion byte) *activationModel {
	m := &activationModel{T: t, random: rand.New(rand.NewPCG(0, 0)), state: newState(), hasPassed: map[object.Digest]bool{}}
	m.state.CheckedReferences = []string{modelReference}
	for version := byte(1); version <= count; version++ {
		m.releases = append(m.releases, object.Digest{version})
		m.recordRelease(true)
		m.finishDownload()
		m.activatePending()
		if version == failingVersion {
			m.runSteps(errors.New("exit status 1"))
			m.activatePending()
		}
		for m.getPointer().Phase != PhaseHealthy {
			m.runSteps(nil)
		}
	}
	return m
}

func TestManualActivationRefusesAWithdrawnVersion(t *testing.T) {
	t.Parallel()
	m := newModelWithHistory(t, 1, 0)
	m.state.IsActivationManual = true
	releaseVersion := func(version byte) {
		m.releases = append(m.releases, object.Digest{version})
		m.recordRelease(true)
	}
	releaseVersion(2)
	m.finishDownload()
	m.withdrawVersion()
	releaseVersion(3)
	p := m.getPointer()
	require.ErrorContains(t, m.state.activateCurrent(&p, m.getPreconditions()), "is withdrawn")
	require.Equal(t, object.Digest{1}, p.Active.Version)

	releaseVersion(2)
	require.NoError(t, m.state.activateCurrent(&p, m.getPreconditions()))
	require.Equal(t, object.Digest{2}, p.Active.Version)
	m.withdrawVersion()
	require.NoError(t, m.state.activateCurrent(&p, m.getPreconditions()), "the version is already active")
}

func TestHealthyImageStaysUntilTheUntriedTargetOfARollbackIsReady(t *testing.T) {
	t.Parallel()
	for _, phase := range []Phase{PhaseHealthy, PhaseApplying, PhaseChecking} {
		m, skipped := newModelWithHistory(t, 3, 3), object.Digest{9}
		p := m.getPointer()
		p.Phase = phase // The image repeats its steps after the robot's own rollback.
		m.state.Pointers[modelReference], m.releases = p, slices.Insert(m.releases, 1, skipped)
		m.withdrawVersion()
		m.withdrawVersion()
		m.activatePending()
		require.Equal(t, object.Digest{2}, m.getPointer().Active.Version, phase)

		m.finishDownload()
		m.activatePending()
		require.Equal(t, skipped, m.getPointer().Active.Version)
	}
}

// rollBackCandidates returns the active version after version 1 has passed, version 2 has failed, and count later ones have
// passed and been withdrawn.
func rollBackCandidates(t *testing.T, count byte, isRetry bool) object.Digest {
	m := newModelWithHistory(t, 2+count, 2)
	m.appendWithdrawal(m.releases[2:]...)
	m.releases, m.record.RetrySequence = m.releases[:2], 2
	m.recordRelease(isRetry)
	m.answerQuery()
	return m.failRelease()
}

// failRelease returns the active version after the tag's version has become ready, and the next step has failed.
func (m *activationModel) failRelease() object.Digest {
	m.finishDownload()
	m.activatePending()
	m.runSteps(errors.New("exit status 1"))
	m.activatePending()
	return m.getPointer().Active.Version
}

func TestPassIsRememberedWhileItsImageIsStored(t *testing.T) {
	t.Parallel()
	require.Equal(t, object.Digest{1}, rollBackCandidates(t, 1+maxPassedImageCount, true))
}

func TestRollbackOfNineCandidatesReturnsToTheEarlierImage(t *testing.T) {
	t.Parallel()
	require.Equal(t, object.Digest{1}, rollBackCandidates(t, 9, false))
}

func TestFailedRetryStartsNoneOfNineWithdrawnVersions(t *testing.T) {
	t.Parallel()
	require.Equal(t, object.Digest{1}, rollBackCandidates(t, 9, true))
}

func TestRollbackOfMoreCandidatesThanARecordListsReturnsToTheEarlierImage(t *testing.T) {
	t.Parallel()
	require.Equal(t, object.Digest{1}, rollBackCandidates(t, 129, false))
}

func TestWithdrawalIsRememberedAfterItLeavesTheRecord(t *testing.T) {
	t.Parallel()
	m := newModelWithHistory(t, 3, 2)
	for version := range byte(129) {
		m.withdrawVersion()
		m.releases = append(m.releases, object.Digest{4 + version})
		m.recordRelease(true)
	}
	require.False(t, m.isWithdrawn(Image{Version: object.Digest{3}}))
	m.lastPassed = object.Digest{1} // The model knows only the withdrawals in the record.
	require.Equal(t, object.Digest{1}, m.failRelease())

	for _, version := range []object.Digest{{3}, {200}} { // The first ends the withdrawal.
		m.releases = append(m.releases, version)
		m.recordRelease(true)
	}
	require.False(t, m.state.isWithdrawn(Image{Reference: modelReference, Version: object.Digest{3}}))
}
