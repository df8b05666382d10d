package store_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestFailureOfADamagedImageIsRetriedOnceAfterItsRepair(t *testing.T) {
	t.Parallel()
	const name = "app:stable"
	for _, isRepairedDuringStep := range []bool{false, true} {
		imageStore, err := store.Open(t.TempDir())
		require.NoError(t, err)
		getStatus := func() store.ReferenceStatus {
			activationErr := imageStore.ActivatePending(t.Context())
			statuses, err := imageStore.ListReferences()
			require.NoError(t, errors.Join(activationErr, err))
			return statuses[name]
		}
		require.NoError(t, imageStore.ConfigureActivation(false, []string{name}))
		first, second := storetest.NewImage("first").MakeReady(t, imageStore, name, 1), storetest.NewImage("second").MakeReady(t, imageStore, name, 2)
		step := getStatus().Activation
		testenv.CorruptFiles(t, imageStore.GetObjectPath(object.ComputeDigest([]byte("second"))))
		_, err = object.ReadAll(t.Context(), imageStore, object.ComputeDigest([]byte("second")), 100)
		require.Error(t, err)

		if !isRepairedDuringStep {
			require.NoError(t, imageStore.FinishStep(step, assert.AnError))
			require.Equal(t, first, getStatus().Active)
		}
		_, err = imageStore.RepairLocally(t.Context())
		require.NoError(t, err)
		storetest.NewImage("second").MakeReady(t, imageStore, name, 2)
		if isRepairedDuringStep {
			require.NoError(t, imageStore.FinishStep(step, assert.AnError))
		}
		require.Equal(t, second, getStatus().Active)
		require.True(t, getStatus().NeedsStep())

		require.NoError(t, imageStore.FinishStep(getStatus().Activation, assert.AnError))
		require.Equal(t, first, getStatus().Active)
	}
}
