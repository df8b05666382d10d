package fleet

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

// The generator fills every exported field, so the test fails for a new one that the encoding lacks.
func TestEncodedActivityHasEveryField(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		expected := map[string]siteActivity{}
		for _, site := range rapid.SliceOfN(rapid.StringN(1, 5, -1), 0, 3).Draw(t, "sites") {
			activity := rapid.Make[siteActivity]().Draw(t, "activity")
			activity.monthlyCounter, activity.Sessions = rapid.Make[monthlyCounter]().Draw(t, "months"), nil
			for _, key := range []string{site, site + "/isolated"}[:rapid.IntRange(0, 2).Draw(t, "sessionCount")] {
				activity.Sessions = append(activity.Sessions, keyedSession{key, rapid.Make[sessionActivity]().Draw(t, "session")})
			}
			expected[site] = activity
		}

		encoded := encodeActivity(expected)
		actual, err := decodeActivity(encoded)
		require.NoError(t, err)
		require.Equal(t, protocol.Marshal(expected), protocol.Marshal(actual))
		_, err = decodeActivity(slices.Clip(encoded[:rapid.IntRange(0, len(encoded)-1).Draw(t, "length")]))
		require.Error(t, err)
	})
}

func TestEarlierReleasesGetActivityAsAMap(t *testing.T) {
	t.Parallel()
	f := openTestFleet(t, metadatatest.NewStore(t), "node")
	saveBytes := func(byteCount int64) (sites map[string]siteActivity, err error) {
		f.activity.updateSite("depot", func(activity *siteActivity) { activity.addBytes(byteCount, formatMonth(time.Now())) })
		f.saveCheckpoint(t.Context())
		records, _, err := f.checkpoints.table.List(t.Context(), "")
		require.NoError(t, err)
		err = protocol.Unmarshal(records[0].Value, &sites)
		return sites, err
	}
	getSavedBytes := func() int64 {
		return openTestFleet(t, f.store, "other").activity.sumActivity("depot", time.Now()).TotalBytes
	}

	sites, err := saveBytes(1000)
	require.NoError(t, err)
	require.EqualValues(t, 1000, sites["depot"].TotalBytes)
	require.EqualValues(t, 1000, getSavedBytes())
	changes, err := f.activity.answerPoll(t.Context(), activityCursor{})
	require.NoError(t, err)
	require.EqualValues(t, 1000, changes.Sites["depot"].TotalBytes)

	require.NoError(t, f.store.Format.CompleteUpgrade(t.Context()))
	_, err = saveBytes(1)
	require.Error(t, err)
	require.EqualValues(t, 1001, getSavedBytes())
}
