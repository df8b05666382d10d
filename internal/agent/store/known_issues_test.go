package store_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// expectUndetectedDamage calls damageFile for the only file of an image, and ends the test with the check of an agent's start.
func expectUndetectedDamage(t *testing.T, timeout time.Duration, damageFile func(path string) error) {
	t.Parallel()
	dataDirectory := t.TempDir()
	s := openStore(t, dataDirectory)
	storetest.NewImage("file").MakeReady(t, s, reference, 1)
	path := s.GetObjectPath(computeDigest("file"))
	require.NoError(t, os.Chmod(path, 0o600))
	require.NoError(t, damageFile(path))

	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	damaged, err := openStore(t, dataDirectory).CheckImages(ctx)
	testenv.ExpectFailure(t, err == nil && len(damaged) == 1, "damaged image count:", len(damaged), "error:", err)
}

func TestKnownIssueDirectoryInPlaceOfAFileBlocksItsRepair(t *testing.T) {
	expectUndetectedDamage(t, time.Minute, func(path string) error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o755)) })
}

// No machine hashes the holes within the timeout.
func TestKnownIssueFlippedBitOfAFileSizeBlocksItsRepair(t *testing.T) {
	expectUndetectedDamage(t, 2*time.Second, func(path string) error { return os.Truncate(path, 1<<40|int64(len("file"))) })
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

func TestKnownIssueFixOfAFailedFirstImageWaitsForTheWindow(t *testing.T) {
	t.Parallel()
	r := newGuardedRobot(t)
	r.setPolicy(1)
	r.installVersion("broken")
	r.runStep(nil)
	r.runStep(assert.AnError)
	require.NotEmpty(t, r.getStatus().HealthFailure)

	r.installVersion("fixed")
	require.Equal(t, "fixed", r.names[r.getStatus().Selected.Version])
	testenv.ExpectFailure(t, !r.getStatus().ChangeConditions.NeedsWindow, "the restart needs the window")
}

func TestKnownIssueEarlierUrgentRollbackExemptsALaterRollbackFromTheWindow(t *testing.T) {
	r := newRestrictedRobot(t)
	r.installVersion("second")
	require.NoError(t, r.activateWithPermit(r.getStatus().ChangeConditions))
	r.superviseUntilIdle()
	r.store.SetPermit(store.Permit{})
	r.installVersion("third")

	r.recordLatestRelease() // The urgent rollback of a candidate that only another site has received.
	urgentSequence := uint64(len(r.records))
	setUrgentSequence := func(record *protocol.TagRecord) { record.UrgentSequence = urgentSequence }
	r.modifyLatestRecord(setUrgentSequence)
	require.Equal(t, "second", r.getActiveName())
	require.True(t, r.getStatus().ChangeConditions.NeedsWindow)

	r.rollBack()
	r.rollBack()
	r.modifyLatestRecord(setUrgentSequence)
	require.NoError(t, r.installRecord(len(r.records)-1))
	require.Equal(t, "first", r.names[r.getStatus().Selected.Version])
	testenv.ExpectFailure(t, r.getStatus().ChangeConditions.NeedsWindow, "the restart needs no window")
}

func TestKnownIssueCandidateOfAnEarlierManualRolloutStaysAfterFailingItsSoak(t *testing.T) {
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
	testenv.ExpectFailure(t, r.getActiveName() == "stable", "active version:", r.getActiveName())
}
