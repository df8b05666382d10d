package ingest_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestFollowerGuardGivesARepeatedPushItsFirstResult(t *testing.T) {
	f, followerPlatform := newFixture(t), "linux/arm64"
	f.FollowerGuard = &ingest.FollowerGuard{Metadata: f.node.Metadata, ListFollowerPlatforms: func(context.Context, protocol.Reference) ([]string, error) {
		return []string{followerPlatform}, nil
	}}
	amd64Version, writer := f.storeVersion(), f.node.Packs.NewWriter()
	defer writer.Close()
	version, err := manifest.LoadVersion(t.Context(), f.node.Packs, amd64Version)
	require.NoError(t, err)
	version.Platforms[0].Platform = followerPlatform
	arm64Version, err := manifest.StoreVersion(t.Context(), writer, version)
	require.NoError(t, errors.Join(err, writer.Commit(t.Context())))
	pushAMD64 := func(requestID string) error {
		_, err := f.CommitVersion(t.Context(), protocol.CommitRequest{RequestID: requestID, Target: testTarget, Version: amd64Version})
		return err
	}

	require.NoError(t, pushAMD64("committed"))
	_, err = f.commitVersion(testTarget, arm64Version)
	require.NoError(t, err)
	require.NoError(t, pushAMD64("committed"))

	f.requireCode(protocol.CodeConflict, pushAMD64("refused"))
	followerPlatform = "linux/amd64"
	f.requireCode(protocol.CodeConflict, pushAMD64("refused"))
}

func TestGuardRefusesFallbackToAnotherArchitecture(t *testing.T) {
	f, followerPlatform := newReleaseFixture(t), ""
	admin, node := f.NewClient(f.AdminToken), f.Nodes[0]
	guard := &ingest.FollowerGuard{Metadata: node.Metadata, ListFollowerPlatforms: func(context.Context, protocol.Reference) ([]string, error) {
		return []string{followerPlatform}, nil
	}}
	guard.Pages = node.Packs
	for _, step := range []struct {
		architectures    []string
		followerPlatform string
		isRefused        bool
	}{
		{[]string{"amd64", "386", "arm64", "arm"}, "linux/arm64", false},
		{[]string{"amd64", "386", "arm"}, "linux/arm64", true},
		{[]string{"386", "arm64", "arm"}, "linux/amd64", true},
		{[]string{"arm"}, "linux/arm/v7", false},
		{[]string{"arm"}, "linux/arm64", false},
		{[]string{"arm64"}, "linux/arm64", false},
	} {
		f.pushMember(step.architectures...)
		servertest.CallRoute(t, admin, protocol.CommitVersion, f.buildRelease(admin, testTarget))
		followerPlatform = step.followerPlatform
		for _, source := range []protocol.Reference{memberTag, testTarget} {
			followed := protocol.Reference{Repository: source.Repository, Tag: "followed"}
			_, err := guard.SetTag(t.Context(), protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: source, Target: followed})
			if step.isRefused {
				require.ErrorContains(t, err, "robots of platform "+followerPlatform, "%s: %v", source, step)
			} else {
				require.NoError(t, err, "%s: %v", source, step)
			}
		}
	}
}
