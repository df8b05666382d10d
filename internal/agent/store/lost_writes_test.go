package store_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// restoreRegistry loses all withdrawals, and releases the given versions in turn.
func (r *guardedRobot) restoreRegistry(names ...string) {
	clear(r.isWithdrawn)
	r.counterFloor = uint64(len(r.records))
	for _, name := range names {
		r.releaseVersion(name)
	}
}

func newRobotWithHealthyVersion(t *testing.T) *guardedRobot {
	t.Parallel()
	r := newGuardedRobot(t)
	r.installVersion("v1")
	r.superviseUntilIdle()
	return r
}

func TestDownloadOfLostHistoryDoesNotBecomeReady(t *testing.T) {
	r := newRobotWithHealthyVersion(t)
	r.releaseVersion("lost")
	r.restoreRegistry("v2")
	require.ErrorIs(t, r.installRecord(1), store.ErrWithdrawn)

	r.installVersion("lost")
	r.superviseUntilIdle()
	require.Equal(t, "lost", r.getActiveName(), "a new release ends the refusal")
}

func TestReadyImageOfLostHistoryIsActivatedOnlyIfTheTagNamesIt(t *testing.T) {
	for restored, expected := range map[string]string{"v2": "v1", "lost": "lost"} {
		t.Run(restored, func(t *testing.T) {
			r := newRobotWithHealthyVersion(t)
			r.lockUpdates()
			r.installVersion("lost")
			r.restoreRegistry("corrected", restored)
			r.dropLock()
			r.superviseUntilIdle()
			require.Equal(t, expected, r.getActiveName())
		})
	}
}

func TestRestoreKeepsTheFallbackAndTheWithdrawalsThatTheRobotKnew(t *testing.T) {
	r := newRobotWithHealthyVersion(t)
	r.installVersion("withdrawn")
	r.superviseUntilIdle()
	r.rollBack()
	r.restoreRegistry("v2", "failing")
	require.NoError(t, r.installRecord(len(r.records)-1))
	r.verifyImages()
	r.activatePending()
	require.Equal(t, "failing", r.getActiveName())
	r.runStep(assert.AnError)
	r.superviseUntilIdle()
	require.Equal(t, "v1", r.getActiveName())
}
