package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const newestBuild = 1000

// newTagWithOldPin returns a tag that has named the versions 1 to newestBuild while the site lab was pinned at pin.
func newTagWithOldPin(t *testing.T, pin int) *testTag {
	t.Parallel()
	tag := newTestTag(t)
	tag.pushVersion(1)
	tag.runCommand(protocol.RolloutPin, pin, 0, "lab")
	for number := 2; number <= newestBuild; number++ {
		tag.pushVersion(number)
	}
	return tag
}

func TestPinOfANewerVersionDoesNotWithdrawAnOldPin(t *testing.T) {
	tag := newTagWithOldPin(t, 1)
	pinned := makeVersion(1)
	require.Equal(t, Release3Prefix(pinned[:]), tag.state.ListRelease3Versions()[0])
	tag.runCommand(protocol.RolloutPin, newestBuild-1, 0, "lab")
	require.Empty(t, tag.state.ListWithdrawals("lab"))
}

func TestCompletedRolloutOfAnEarlierVersionWithdrawsTheLaterOnes(t *testing.T) {
	t.Parallel()
	for _, isStaged := range []bool{false, true} {
		tag := newTestTag(t)
		for number := 1; number <= 4; number++ {
			tag.pushVersion(number)
		}
		if isStaged {
			tag.runCommand(protocol.RolloutStart, 2, 0, "lab")
			require.Empty(t, tag.state.ListWithdrawals("lab"), "the tag's version is the fallback of the candidate")
			tag.runCommand(protocol.RolloutExpand, 0, 100)
		} else {
			tag.runCommand(protocol.RolloutStart, 2, 100)
		}
		for number := 1; number <= 4; number++ {
			require.Equal(t, number > 2, tag.isWithdrawn("lab", number), number)
			require.Equal(t, number > 2, tag.isWithdrawn("depot", number), number)
		}
	}
}

func TestOldPinPrecedesLaterVersionsAfterItsEnd(t *testing.T) {
	tag := newTagWithOldPin(t, 1)
	tag.runCommand(protocol.RolloutUnpin, 0, 0, "lab")
	rolledBack, pinned := *tag, *tag
	rolledBack.rollBack()
	pinned.pushVersion(newestBuild + 1)
	pinned.runCommand(protocol.RolloutPin, 1, 0, "lab")
	for _, changed := range []testTag{rolledBack, pinned} {
		require.True(t, changed.isWithdrawn("lab", newestBuild))
		require.False(t, changed.isWithdrawn("lab", 1))
	}
}

func TestOldHotfixPrecedesLaterVersions(t *testing.T) {
	const hotfix = 2 * newestBuild
	tag := newTagWithOldPin(t, hotfix)
	tag.runCommand(protocol.RolloutUnpin, 0, 0, "lab")
	require.Empty(t, tag.state.ListWithdrawals("lab"))
	tag.runCommand(protocol.RolloutPin, hotfix, 0, "lab")
	require.True(t, tag.isWithdrawn("lab", newestBuild))
}

func TestReturnOverAnyNumberOfMovesWithdrawsThemAll(t *testing.T) {
	tag := newTagWithOldPin(t, 1)
	tag.pushVersion(2)
	// Release 3 listed nothing after such a return, but an upgraded node beside it lists the latest.
	for _, state := range []*State{tag.state, tag.importHistory(tag.state.BuildRelease3Table(tag.event.Sequence))} {
		for number := 1; number <= newestBuild; number++ {
			require.Equal(t, number > 2, state.IsWithdrawn("", makeVersion(number)), number)
			require.Equal(t, number > 2, state.IsWithdrawn("lab", makeVersion(number)), number)
		}
		require.Equal(t, tag.event.Sequence, state.ListWithdrawals("").OmittedSequence)
	}
	require.Less(t, len(tag.log[len(tag.log)-1]), 100)
}

func TestRolledBackRolloutsOfManySitesAreAllRemembered(t *testing.T) {
	t.Parallel()
	const candidateCount = 18
	tag, selections := newTestTag(t, makeSiteNames(12_500)...), map[int]protocol.Rollout{}
	tag.pushVersion(1)
	for candidate := 2; candidate < 2+candidateCount; candidate++ {
		tag.runCommand(protocol.RolloutStart, candidate, 50)
		selections[candidate] = tag.event.Rollout
		tag.rollBack()
	}

	for _, change := range tag.log {
		require.Less(t, len(change), 9<<10)
	}
	for candidate, selection := range selections {
		for _, site := range tag.fleet.Sites[:500] {
			_, wasSelected := selection.FindOverride(site)
			require.Equal(t, wasSelected, tag.isWithdrawn(site, candidate))
		}
	}

	// Beside release 3, a transaction has the table and twice the event, and etcd accepts 1,536 KiB.
	tag.runCommand(protocol.RolloutStart, 100, 50)
	table := tag.state.BuildRelease3Table(tag.event.Sequence)
	require.Less(t, len(protocol.Marshal(table))+2*len(protocol.Marshal(tag.event)), 1300<<10)
	require.True(t, table.ListWithdrawals(selections[1+candidateCount].Sites[0]).Versions.HasVersion(makeVersion(1+candidateCount)))
}

func TestLongRollbackFitsInARelease3RecordWithManySiteGroups(t *testing.T) {
	t.Parallel()
	for siteCount, expectsWholeList := range map[int]bool{300: true, 900: false} {
		tag, sites := newTestTag(t), makeSiteNames(siteCount)
		for number := 1; number <= 100; number++ {
			tag.pushVersion(number)
		}
		for _, site := range sites {
			tag.runCommand(protocol.RolloutPin, 200, 0, site)
		}
		tag.pushVersion(1)

		table := tag.state.BuildRelease3Table(tag.event.Sequence)
		require.Less(t, len(protocol.Marshal(table)), 600<<10)
		require.True(t, table.ListWithdrawals("").Versions.HasVersion(makeVersion(2)))
		pinned := table.ListWithdrawals(sites[0])
		require.True(t, pinned.Versions.HasVersion(makeVersion(93)))
		require.Equal(t, expectsWholeList, pinned.Versions.HasVersion(makeVersion(2)))
		require.Equal(t, expectsWholeList, pinned.TruncationSequence == 0)
		require.True(t, tag.importHistory(table).IsWithdrawn(sites[0], makeVersion(2)))
	}
}

func TestImportRecoversTheWithdrawalsThatRelease2Dropped(t *testing.T) {
	tag := newTagWithOldPin(t, 1)
	tag.rollBack()
	rollbackSequence := tag.event.Sequence
	tag.pushVersion(newestBuild + 1)
	tag.event.RollbackSequence = rollbackSequence
	require.True(t, tag.importHistory(NewRelease2Table(tag.event)).IsWithdrawn("", makeVersion(newestBuild)))
}
