package ingest_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
)

func TestPlatformGuardGivesARepeatedPushItsFirstResult(t *testing.T) {
	f, followerPlatform := newFixture(t), "linux/arm64"
	f.PlatformGuard = &ingest.PlatformGuard{Metadata: f.node.Metadata, ListFollowerPlatforms: func(context.Context, protocol.Reference) ([]string, error) {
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
