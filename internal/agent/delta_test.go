package agent_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/immutable"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// extendedBuild appends to one file of firstBuild and adds another.
var extendedBuild = fileSizes{"base": 2 * mebibyte, "first": mebibyte + 3000, "empty": 0, "added": 1000}

func TestUpdateCostsWhatDiffReports(t *testing.T) {
	s := startSite(t)
	robots := s.startAgents(2)
	s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, robots...)
	extended := s.pushImage("app:next", extendedBuild)

	diff := decodeJSON[protocol.ImageDiff](t, s.runAdmin("diff", followedTag, "app:next", "--json", "--limit=1"))
	require.InDelta(t, 4200, diff.DownloadBytes, 200)
	require.Equal(t, 2, diff.ChangedFileCount)
	require.Len(t, diff.Files, 1)
	require.Equal(t, "first", diff.Files[0].BasePath)
	require.Regexp(t, `3\.0 kB +1\.1 MB +delta +/first +same path +-\n.* /added +none +.*\n$`, s.runAdmin("diff", followedTag, "app:next"))
	require.Contains(t, s.runAdmin("diff", followedTag, followedTag, "--json"), `"files":[]`)
	s.runAdmin("diff", followedTag, "app:next", "--max-bytes=5kB")
	_, err := s.runCommand(s.cluster.Nodes[0].Endpoint, s.cluster.AdminToken, "diff", followedTag, "app:next", "--max-bytes=3kB")
	require.ErrorContains(t, err, "exceeds --max-bytes of 3000 bytes")

	s.uplinkBytes.Store(0)
	s.moveTag(extended)
	s.requireImage(followedTag, extended, extendedBuild, robots...)
	s.requireUplinkBytes(diff.DownloadBytes)
}

func TestUpdateSucceedsWhenTheOnlyBaseIsCorrupt(t *testing.T) {
	s := startSite(t)
	robot := s.startAgents(1)[0]
	s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, robot)
	robot.corruptFile("first", mebibyte)
	s.uplinkBytes.Store(0)
	s.requireImage(followedTag, s.pushImage(followedTag, extendedBuild), extendedBuild, robot)
	// The repair of the old image and the new file may each need a download.
	s.requireUplinkBytes(2 * mebibyte)
}

func TestUpdateRestoresReusedFileThatWasDeleted(t *testing.T) {
	for robotCount, uplinkBytes := range map[int]int64{1: 3 * mebibyte, 2: mebibyte} {
		t.Run(strconv.Itoa(robotCount), func(t *testing.T) {
			s := startSite(t)
			robots := s.startAgents(robotCount)
			s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, robots...)
			require.NoError(t, immutable.RemoveAll(robots[0].getObjectPath("base", 2*mebibyte)))
			s.uplinkBytes.Store(0)
			s.requireImage(followedTag, s.pushImage(followedTag, secondBuild), secondBuild, robots...)
			s.requireUplinkBytes(uplinkBytes)
		})
	}
}
