package store_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
	"github.com/wisp-registry/wisp/internal/publisher/publishertest"
)

// rewriteStateWithRelease3 runs a command of that release that writes the state, and then opens the store as a later command does.
func (r *guardedRobot) rewriteStateWithRelease3() {
	storetest.NewImage("other").MakeReady(r, r.store, "other:stable", 1)
	for _, arguments := range [][]string{{"lock", "--", "true"}, {"remove", "other:stable"}} {
		output, err := exec.Command(testenv.BuildRelease3(r), append([]string{"--data-dir", r.directory}, arguments...)...).CombinedOutput()
		require.NoError(r, err, string(output))
	}
	content, err := os.ReadFile(store.GetStatePath(r.directory))
	require.NoError(r, err)
	require.False(r, strings.Contains(string(content), "is_extended"))
	r.store, err = store.OpenExisting(r.directory)
	require.NoError(r, err)
}

func TestKeysAndSignaturesOutlastAWriteOfRelease3(t *testing.T) {
	t.Parallel()
	r, signer := newGuardedRobot(t), publishertest.NewSigner(t)
	r.installVersion("first")
	statement := publisher.Statement{Repository: "app", Version: r.getVersion("first")}
	require.NoError(t, r.store.SetAllPublisherKeys(store.PublisherKeys{RepositoryKeys: map[string][]publisher.Key{"app": {signer.Key}}}))
	require.NoError(t, r.store.RecordSignature(statement, []publisher.Signature{signer.SignStatement(statement)}))

	r.rewriteStateWithRelease3()
	_, err := r.store.ResolveImage(guardedTag)
	require.NoError(t, err)
	r.releaseVersion("unsigned")
	require.ErrorIs(t, r.installRecord(1), store.ErrUnsigned)
}

func TestConditionsOutlastAWriteOfRelease3(t *testing.T) {
	r := newRestrictedRobot(t)
	r.installVersion("second")
	expected := r.getStatus()
	r.rewriteStateWithRelease3()
	require.Equal(t, expected.Active, r.getStatus().Active)
	require.Equal(t, expected.ChangeConditions, r.getStatus().ChangeConditions)
}

func TestRollbackKeepsItsExemptionAndSlotAfterAWriteOfRelease3(t *testing.T) {
	r, slot := newRestrictedRobot(t), store.RestartSlot{ID: 7}
	r.installVersion("second")
	require.NoError(t, r.store.SetRestartSlot(slot))
	require.NoError(t, r.activateWithPermit(r.getStatus().ChangeConditions))
	r.runStep(assert.AnError)
	require.NoError(t, r.activateWithPermit(r.getStatus().ChangeConditions))

	r.rewriteStateWithRelease3()
	r.requireSlotOnly(r.getStatus().StepConditions)
	actual, err := r.store.GetRestartSlot()
	require.NoError(t, err)
	require.Equal(t, slot, actual)
}

func TestRelease3ActivatesNoVersionThatWaitsForAPolicy(t *testing.T) {
	t.Parallel()
	r := newGuardedRobot(t)
	r.installVersion("first")
	r.releaseVersion("second")
	r.modifyLatestRecord(func(record *protocol.TagRecord) { record.PolicyRevision = 1 })
	require.NoError(t, r.installRecord(1))
	r.rewriteStateWithRelease3()
	require.Equal(t, "first", r.getActiveName())
}
