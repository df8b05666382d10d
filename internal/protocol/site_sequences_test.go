package protocol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
)

func TestVersionPrefixesKeepTheLatestElements(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ groupCount, groupSize, expectedCount int }{{8, 1, 8}, {9, 1, 9}, {9, 10, 90}, {129, 1, 128}, {1, 128, 128}, {1, 129, 128}, {3, 50, 128}} {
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

func TestSiteGroupsShareTheSpaceForOlderWithdrawals(t *testing.T) {
	t.Parallel()
	var sequences SiteSequences
	for index := range byte(maxVersionPrefixCount) {
		sequences.WithdrawVersions(FormatVersionPrefix([]byte{index, 5: 0}), 1+uint64(index))
	}
	for groupCount, expectedCount := range map[int]int{62: 128, 300: 26, 2000: 8} {
		table := SiteSequenceTable{Default: sequences, Groups: slices.Repeat([]SiteSequenceGroup{{Sequences: sequences}}, groupCount)}
		table.ShortenLists(200)
		require.Equal(t, sequences, table.Default)
		require.Equal(t, sequences.Withdrawn.keepLast(expectedCount), table.Groups[0].Sequences.Withdrawn, groupCount)
		require.Equal(t, expectedCount < maxVersionPrefixCount, table.Groups[0].Sequences.UnlistedWithdrawal == 200, groupCount)
	}
}
