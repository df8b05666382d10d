package store_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// newRestrictedRobot has passed the check of "first", and then received a window, a limit and an activation check.
func newRestrictedRobot(t *testing.T) *guardedRobot {
	t.Parallel()
	r := newGuardedRobot(t)
	r.installVersion("first")
	r.runStep(nil)
	r.runStep(nil)
	r.setPolicy(1)
	require.NoError(t, r.store.SetActivationCheck(true))
	return r
}

func (r *guardedRobot) setPolicy(revision uint64) {
	policy := protocol.ActivationPolicy{Revision: revision, Windows: []string{"02:00-04:00"}, MaxConcurrent: 1}
	require.NoError(r, r.store.SetActivationPolicy(store.ActivationPolicy{Signed: protocol.Signed[protocol.ActivationPolicy]{Payload: protocol.Marshal(policy)}}))
}

func (r *guardedRobot) activateWithPermit(conditions store.Conditions) error {
	r.store.SetPermit(store.Permit{Conditions: conditions, ExpiryTime: time.Now().Add(time.Hour)})
	return r.store.ActivatePending(r.Context())
}

func (r *guardedRobot) requireSlotOnly(conditions store.Conditions) {
	r.Helper()
	require.Equal(r, []bool{false, false, true}, []bool{conditions.NeedsWindow, conditions.NeedsCheck, conditions.NeedsSlot})
}

func TestNoPathRestartsWithoutAMatchingPermit(t *testing.T) {
	r := newRestrictedRobot(t)
	r.installVersion("second")
	require.True(t, r.getStatus().IsDeferred())
	r.lockUpdates()
	r.unlockUpdates()
	r.restartAgent()
	r.verifyImages()
	require.ErrorIs(t, r.store.ActivatePending(t.Context()), store.ErrDeferred)

	required := r.getStatus().ChangeConditions
	for _, weaken := range []func(*store.Conditions){
		func(c *store.Conditions) { c.NeedsWindow = false },
		func(c *store.Conditions) { c.NeedsCheck = false },
		func(c *store.Conditions) { c.NeedsSlot = false },
		func(c *store.Conditions) { c.Reference = "other:stable" },
		func(c *store.Conditions) { c.Policy.Revision-- },
	} {
		granted := required
		weaken(&granted)
		require.ErrorIs(t, r.activateWithPermit(granted), store.ErrDeferred)
	}
	r.store.SetPermit(store.Permit{Conditions: required, ExpiryTime: time.Now()})
	require.ErrorIs(t, r.store.ActivatePending(t.Context()), store.ErrDeferred)
	require.Equal(t, "first", r.getActiveName())

	require.NoError(t, r.activateWithPermit(required))
	r.restartAgent() // The agent exits between the change and its hook.
	r.verifyImages()
	require.ErrorIs(t, r.store.BeginStep(t.Context(), r.getStatus().Activation), store.ErrDeferred)
}

func TestVersionWaitsForThePolicyThatItsRecordNames(t *testing.T) {
	r := newRestrictedRobot(t)
	r.installVersion("second")
	record := r.records[1]
	record.PolicyRevision = 2
	resolution := protocol.Resolution{Record: protocol.Signed[protocol.TagRecord]{Payload: protocol.Marshal(record)}}
	_, err := r.store.RecordTag(guardedTag, store.TagRecord{Sequence: record.Sequence, Version: record.Version, Signed: protocol.Marshal(resolution)})
	require.NoError(t, err)

	require.ErrorIs(t, r.activateWithPermit(r.getStatus().ChangeConditions), store.ErrDeferred)
	r.setPolicy(2)
	require.NoError(t, r.activateWithPermit(r.getStatus().ChangeConditions))
}

func TestReturnFromAnImageOnTrialNeedsOnlyASlot(t *testing.T) {
	for name, endTrial := range map[string]func(*guardedRobot){
		"failed":    func(r *guardedRobot) { r.runStep(assert.AnError) },
		"withdrawn": func(r *guardedRobot) { r.rollBack() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRestrictedRobot(t)
			r.installVersion("second")
			require.NoError(t, r.activateWithPermit(r.getStatus().ChangeConditions))
			r.runStep(nil)
			endTrial(r)

			require.True(t, r.getStatus().IsRestarting())
			r.requireSlotOnly(r.getStatus().ChangeConditions)
			require.ErrorIs(t, r.activateWithPermit(store.Conditions{}), store.ErrDeferred)
			require.NoError(t, r.activateWithPermit(r.getStatus().ChangeConditions))
			r.requireSlotOnly(r.getStatus().StepConditions)
			r.runStep(nil)
			r.runStep(nil)
			require.Equal(t, "first", r.getActiveName())
			require.False(t, r.getStatus().IsRestarting())

			r.installVersion("third")
			require.True(t, r.getStatus().ChangeConditions.NeedsWindow)
		})
	}
}

func TestOperatorActivatesAtOnceAndTheHookNeedsASlot(t *testing.T) {
	r := newRestrictedRobot(t)
	r.installVersion("second")
	_, err := r.store.Activate(t.Context(), guardedTag)
	require.NoError(t, err)
	require.Equal(t, "second", r.getActiveName())
	r.requireSlotOnly(r.getStatus().StepConditions)
	require.ErrorIs(t, r.store.BeginStep(t.Context(), r.getStatus().Activation), store.ErrDeferred)
}

// modifyLatestRecord stores the latest record of the tag again, with the changes of modify.
func (r *guardedRobot) modifyLatestRecord(modify func(*protocol.TagRecord)) {
	record := &r.records[len(r.records)-1]
	modify(record)
	resolution := protocol.Resolution{Record: protocol.Signed[protocol.TagRecord]{Payload: protocol.Marshal(record)}}
	_, err := r.store.RecordTag(guardedTag, store.TagRecord{
		Sequence: record.Sequence, RetrySequence: record.RetrySequence, Version: record.Version, Signed: protocol.Marshal(resolution),
	})
	require.NoError(r, err)
}

func TestFixOfAFailedFirstImageNeedsOnlyASlot(t *testing.T) {
	t.Parallel()
	r := newGuardedRobot(t)
	r.setPolicy(1)
	r.installVersion("broken")
	r.runStep(nil)
	r.runStep(assert.AnError)
	require.NotEmpty(t, r.getStatus().HealthFailure)

	r.installVersion("fixed")
	require.False(t, r.getStatus().IsRestarting(), "a fix that cannot be activated must not keep a slot")
	require.Equal(t, "fixed", r.names[r.getStatus().Selected.Version])
	r.requireSlotOnly(r.getStatus().ChangeConditions)
}

func TestCandidateOfAnEarlierManualRolloutIsRejectedDuringItsSoak(t *testing.T) {
	t.Parallel()
	r := newGuardedRobot(t)
	r.installVersion("stable")
	r.superviseUntilIdle()
	r.releaseVersion("candidate")
	r.modifyLatestRecord(func(record *protocol.TagRecord) { record.Site = "lab" })
	require.NoError(t, r.installRecord(1))
	r.superviseUntilIdle()

	r.recordLatestRelease()
	r.modifyLatestRecord(func(record *protocol.TagRecord) {
		record.Site, record.Soaking = "lab", protocol.FormatVersionPrefix(record.Version)+" "
	})
	require.Equal(t, "candidate", r.getActiveName())
	require.True(t, r.getStatus().IsSoaking)
	require.NoError(t, r.store.FinishRepeatedCheck(r.getStatus().Activation, assert.AnError, true))
	r.superviseUntilIdle()
	require.Equal(t, "stable", r.getActiveName())
}

func TestSuccessorOfAFirstImageWithoutItsFilesNeedsNoConditions(t *testing.T) {
	t.Parallel()
	r := newGuardedRobot(t)
	r.setPolicy(1)
	require.NoError(t, r.store.SetPublishedDirectories(map[string]store.PublishedDirectory{guardedTag: {LinkPath: filepath.Join(t.TempDir(), "current")}}))
	r.installVersion("large")
	require.Zero(t, r.getStatus().StartImage)

	r.installVersion("small")
	require.Equal(t, "small", r.getActiveName())
	require.True(t, r.getStatus().StepConditions.IsEmpty())

	r.runStep(nil)
	r.installVersion("later")
	require.True(t, r.getStatus().ChangeConditions.NeedsWindow)
}

func TestBootBetweenAChangeAndItsHookBeginsTheRestart(t *testing.T) {
	r := newRestrictedRobot(t)
	r.installVersion("second")
	require.NoError(t, r.activateWithPermit(r.getStatus().ChangeConditions))
	require.True(t, r.getStatus().CanRevertChange)
	require.NoError(t, r.store.SetDeferralReason(guardedTag, "not docked"))
	require.NoError(t, r.store.SetWaitReason(r.getStatus().Activation, "not docked"))

	require.NoError(t, r.store.SetBootOfChange(guardedTag, "earlier boot"))
	require.False(t, r.getStatus().CanRevertChange)
	r.requireSlotOnly(r.getStatus().StepConditions)
}

func TestBootBeforeARuntimeHasTheImageBeginsNoRestart(t *testing.T) {
	r := newRestrictedRobot(t)
	r.installVersion("second")
	require.NoError(t, r.activateWithPermit(r.getStatus().ChangeConditions))
	require.NoError(t, r.store.SetWaitReason(r.getStatus().Activation, "the engine is down"))

	require.NoError(t, r.store.SetBootOfChange(guardedTag, "earlier boot"))
	require.NoError(t, r.store.SetWaitReason(r.getStatus().Activation, store.ErrUpdatesLocked.Error()))
	require.True(t, r.getStatus().CanRevertChange)
	require.True(t, r.getStatus().StepConditions.NeedsCheck)
}

func TestChangeWithoutConditionsIsNotReverted(t *testing.T) {
	t.Parallel()
	r := newGuardedRobot(t)
	r.installVersion("first")
	r.superviseUntilIdle()
	r.installVersion("second")
	require.Equal(t, "second", r.getActiveName())

	require.NoError(t, r.store.SetActivationCheck(true))
	require.False(t, r.getStatus().CanRevertChange)
}
