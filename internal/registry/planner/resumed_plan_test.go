package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// A site stops the download of a build, installs a later one, and returns to the first. The two builds have no file in common,
// but the later one has a base for "database".
func TestReviewReplacesAResumedPlanIfALaterImageHasABase(t *testing.T) {
	const databaseSize, modelSize = 300_000, 700_000
	f := startFixture(t, 1)
	s := newSiteModel(f, fileContents{"readme.txt": {1}})
	database := archivetest.GenerateNoise(1, databaseSize)
	request := f.pushContents(fileContents{"a-model": archivetest.GenerateNoise(2, modelSize), "database": database})
	stopped := s.requestPlan(request)
	s.receiveStart(stopped, protocol.SegmentSize)
	edited := slices.Concat(database[:databaseSize/2], []byte("edit"), database[databaseSize/2:])
	s.installPlan(s.requestPlan(f.pushContents(fileContents{"database": edited})))

	review := s.addClaims(request)
	review.Current, review.IsReview = stopped.ID, true
	require.Equal(t, protocol.VerdictReplace, servertest.CallRoute(t, f.registry, protocol.CreatePlan, review).Verdict)
	s.bundleBytes = 0
	s.installPlan(s.requestPlan(request))
	require.Less(t, s.bundleBytes, modelSize+1000)
}
