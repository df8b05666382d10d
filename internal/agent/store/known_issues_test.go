package store_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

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
