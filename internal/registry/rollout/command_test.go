package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestExpansionKeepsSitesAndPauseWithholdsTheCandidate(t *testing.T) {
	t.Parallel()
	tag := newTestTag(t, makeSiteNames(300)...)
	tag.pushVersion(1)
	tag.runCommand(protocol.RolloutStart, 2, 1)
	first := tag.event.Rollout.Sites
	require.Len(t, first, 3)
	tag.runCommand(protocol.RolloutExpand, 0, 25)
	require.Len(t, tag.event.Rollout.Sites, 75)
	require.Subset(t, tag.event.Rollout.Sites, first)

	tag.fleet.ListRobots = func(site string) []Robot {
		waiting := protocol.ImageStatus{Digest: makeVersion(2), ActiveDigest: makeVersion(1), IsDeferred: true}
		return map[string][]Robot{first[0]: {{Image: protocol.ImageStatus{Digest: makeVersion(2)}}}, first[1]: {{Image: waiting}}}[site]
	}
	tag.runCommand(protocol.RolloutPause, 0, 0)
	require.Equal(t, makeVersion(2), tag.event.GetSiteRecord(first[0]).Version)
	require.Equal(t, makeVersion(1), tag.event.GetSiteRecord(first[1]).Version)
}

func TestPercentSelectsOnlySitesThatFollowTheTag(t *testing.T) {
	t.Parallel()
	tag := newTestTag(t, makeSiteNames(300)...)
	follower := tag.fleet.Sites[7]
	tag.fleet.ListRobots = func(site string) []Robot { return []Robot{{FollowsTag: site == follower}} }
	tag.pushVersion(1)
	tag.runCommand(protocol.RolloutStart, 2, 5)
	require.Equal(t, []string{follower}, tag.event.Rollout.Sites)
}

func TestRepeatedRollbackNeverReleasesAWithdrawnVersion(t *testing.T) {
	t.Parallel()
	tag := newTestTag(t)
	for _, number := range []int{1, 2, 2, 3} {
		tag.pushVersion(number)
	}
	for _, expected := range []int{2, 1} {
		tag.rollBack()
		require.Equal(t, makeVersion(expected), tag.event.Version)
	}
	require.ErrorContains(t, tag.tryCommand(protocol.RolloutRollBack, 0, 0), "no earlier version")
}

func TestRollbackDoesNotUndoAReturnAndNamesTheCommandThatDoes(t *testing.T) {
	t.Parallel()
	for _, returnTo := range []func(*testTag){
		func(tag *testTag) { tag.pushVersion(2) },
		func(tag *testTag) { tag.runCommand(protocol.RolloutStart, 2, 100) },
	} {
		tag := newTestTag(t)
		for number := 1; number <= 5; number++ {
			tag.pushVersion(number)
		}
		returnTo(tag)
		tag.pushVersion(6)
		tag.rollBack()
		require.Equal(t, makeVersion(2), tag.event.Version)
		require.ErrorContains(t, tag.tryCommand(protocol.RolloutRollBack, 0, 0),
			"was rolled back: to release that again, run 'wisp tag set app@"+makeVersion(5).String()+" app:stable'")
	}
}

func TestRollbackReleasesNoVersionToASiteFromWhichItIsWithdrawn(t *testing.T) {
	t.Parallel()
	tag := newTestTag(t)
	tag.pushVersion(1)
	tag.pushVersion(2)
	tag.runCommand(protocol.RolloutPin, 1, 0, "lab")
	tag.pushVersion(3)
	tag.runCommand(protocol.RolloutUnpin, 0, 0, "lab")
	require.ErrorContains(t, tag.tryCommand(protocol.RolloutRollBack, 0, 0), `was withdrawn from site "lab"`)
	tag.runCommand(protocol.RolloutPin, 0, 0, "lab")
	tag.rollBack()
}

func TestRollbackDoesNotUndoARollbackOfRelease2(t *testing.T) {
	t.Parallel()
	tag := newTestTag(t)
	for index, number := range []int{1, 2, 3, 1, 3, 2, 3} { // Only the last is a rollback.
		tag.pushVersion(number)
		tag.history[index].IsExplicitMove = index == 3 // Nodes of release 2 made the other changes.
	}
	tag.event.RollbackSequence = tag.event.Sequence
	tag.state = tag.importHistory(NewRelease2Table(tag.event))
	require.ErrorContains(t, tag.tryCommand(protocol.RolloutRollBack, 0, 0), "no earlier version")
}
