package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
)

func TestWithdrawalListKeepsTheLatestVersions(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ groupCount, groupSize, expectedCount int }{{8, 1, 8}, {9, 1, 9}, {9, 10, 90}, {129, 1, 128}, {1, 128, 128}, {1, 129, 128}, {3, 50, 128}} {
		var withdrawn []WithdrawnVersion
		for index := range testCase.groupCount * testCase.groupSize {
			withdrawn = append(withdrawn, WithdrawnVersion{Version: object.Digest{byte(index)}, Sequence: uint64(1 + index/testCase.groupSize)})
		}
		list, omittedCount := NewWithdrawalList(withdrawn), len(withdrawn)-testCase.expectedCount

		require.Len(t, list.Versions, testCase.expectedCount*(versionPrefixLength+1)-1, testCase)
		for index, entry := range withdrawn {
			require.Equal(t, index >= omittedCount, list.Versions.HasVersion(entry.Version), testCase)
		}
		expected := WithdrawalList{Versions: list.Versions}
		if omittedCount > 0 {
			expected.TruncationSequence, expected.OmittedSequence = uint64(testCase.groupCount), withdrawn[omittedCount-1].Sequence
		}
		require.Equal(t, expected, list, testCase)
	}
}
