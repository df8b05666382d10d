package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestActivityHasTheEncodingOfRelease3(t *testing.T) {
	t.Parallel()
	type release3Activity struct {
		TotalBytes  int64                      `cbor:"1,keyasint"`
		MonthBytes  int64                      `cbor:"2,keyasint"`
		Month       string                     `cbor:"3,keyasint"`
		ContactTime int64                      `cbor:"4,keyasint"`
		Sessions    map[string]sessionActivity `cbor:"7,keyasint,omitempty"`
	}
	for _, sessions := range []map[string]sessionActivity{nil, {"depot": {IsOpen: true}}, {"a": {CloseTime: 1}, "bb": {ContactTime: 2}, "c": {}}} {
		expected := protocol.Marshal(release3Activity{TotalBytes: 3, MonthBytes: 2, Month: "2026-01", Sessions: sessions})
		var activity siteActivity
		require.NoError(t, protocol.Unmarshal(expected, &activity))
		for key, session := range sessions {
			require.Equal(t, session, activity.Sessions.getSession(key))
		}
		require.Equal(t, expected, protocol.Marshal(activity))

		var counts siteCounts
		require.NoError(t, protocol.Unmarshal(expected, &counts))
		require.Equal(t, siteCounts{activity.TotalBytes, activity.monthlyCounter}, counts)
	}
}

func TestChangeOfASessionLeavesEarlierCopiesUnchanged(t *testing.T) {
	t.Parallel()
	var original siteActivity
	original.setSession("a", sessionActivity{IsOpen: true})
	original.setSession("b", sessionActivity{IsOpen: true})
	changed := original
	changed.setSession("a", sessionActivity{CloseTime: 1})
	require.Equal(t, sessionList{{"a", sessionActivity{CloseTime: 1}}, {"b", sessionActivity{IsOpen: true}}}, changed.Sessions)
	require.Equal(t, sessionList{{key: "a"}, {key: "b"}}, original.closeSessions().Sessions)
	require.Equal(t, sessionList{{"a", sessionActivity{IsOpen: true}}, {"b", sessionActivity{IsOpen: true}}}, original.Sessions)
}
