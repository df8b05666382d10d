package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestKnownIssueSmallUpdateWaitsForTheBundlesOfALargeOne(t *testing.T) {
	f := startFixture(t, 1)
	const fileCount, fileSize, stride = 200, 10_000, 10
	files, large, claim := f.startLargeDownload(fileCount, fileSize)
	shared := fileContents{}
	for index := 0; index < fileCount; index += stride {
		name := fmt.Sprintf("file%04d", index)
		shared[name] = files[name]
	}
	request := f.pushContents(shared)
	request.Claims = []protocol.Claim{claim}
	plan, err := servertest.CallRoute(t, f.registry, protocol.CreatePlan, request).Plan.DecodeUnverified()
	require.NoError(t, err)

	var awaitedBytes int64
	for _, source := range plan.Inputs.Sources {
		awaitedBytes += source.Segments.CountBytes(large.listPartSizes())
	}
	testenv.ExpectFailure(t, awaitedBytes <= int64(4*len(shared)*fileSize), "an update of", len(shared)*fileSize, "bytes waits for", awaitedBytes)
}

func TestKnownIssueSecondTagDuringADownloadListsEverySharedFile(t *testing.T) {
	f := startFixture(t, 1)
	const fileCount = 500
	files, _, claim := f.startLargeDownload(fileCount, 500)
	files["version"], claim.IsRecent = []byte("2"), true
	request := f.pushContents(files)
	request.Claims = []protocol.Claim{claim}
	size := len(protocol.Marshal(servertest.CallRoute(t, f.registry, protocol.CreatePlan, request).Plan))
	testenv.ExpectFailure(t, size < 4*fileCount, "bytes of the plan for one changed byte:", size)
}
