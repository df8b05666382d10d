package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
)

func TestVersionPrefixesKeepTheLatestGroupsWithinBothLimits(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ groupCount, groupSize, expectedCount int }{{8, 1, 8}, {9, 1, 8}, {9, 10, 80}, {1, 128, 128}, {1, 129, 128}, {3, 50, 128}} {
		var list, group VersionPrefixes
		var isTruncated bool
		totalCount := testCase.groupCount * testCase.groupSize
		for index := range totalCount {
			prefix := FormatVersionPrefix([]byte{byte(index), 5: 0})
			if group = group.ExtendGroup(prefix).ExtendGroup(prefix); (index+1)%testCase.groupSize == 0 {
				list, isTruncated = list.AppendPrefixes(group)
				group = ""
			}
		}

		require.Equal(t, testCase.expectedCount < totalCount, isTruncated, testCase)
		require.Len(t, list, testCase.expectedCount*(versionPrefixLength+1)-1, testCase)
		for index := range totalCount {
			require.Equal(t, index >= totalCount-testCase.expectedCount, list.HasVersion(object.Digest{byte(index)}), testCase)
		}
	}
}
