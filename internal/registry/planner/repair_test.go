package planner_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func (f fixture) listPackFiles() []string {
	paths, err := filepath.Glob(filepath.Join(f.cluster.DataDirectories[0], "packs/replicas/*"))
	require.NoError(f, err)
	return paths
}

// corruptPacks inverts the middle third of each pack file with at least minSize bytes that is not among intact.
func (f fixture) corruptPacks(intact []string, minSize int) {
	f.cluster.StopNode(0)
	for _, path := range f.listPackFiles() {
		content, err := os.ReadFile(path)
		require.NoError(f, err)
		if slices.Contains(intact, path) || len(content) < minSize {
			continue
		}
		for index := range len(content) / 3 {
			content[len(content)/3+index] ^= 0xff
		}
		require.NoError(f, os.WriteFile(path, content, 0o600))
	}
	f.cluster.StartStoppedNodes()
}

func (f fixture) requireReadableBundle(plan protocol.Plan) {
	descriptor, err := servertest.CallRoute(f.TB, f.registry, protocol.GetDescriptor, protocol.DescriptorRequest{Plan: plan.ID, Index: 1}).DecodeUnverified()
	require.NoError(f, err)

	var content []byte
	require.NoError(f, f.registry.ReadCredit(f.Context(), client.Credit{Descriptor: descriptor, SegmentCount: descriptor.SegmentCount()}, func(_ int, data []byte) error {
		content = append(content, data...)
		return nil
	}))
	require.Equal(f, descriptor.Part, object.ComputeInfo(content))
}

func TestCorruptBundleIsEncodedAgainAtOnce(t *testing.T) {
	f := startFixture(t, 1)
	request := f.pushBuild("stable", 1)
	imagePacks := f.listPackFiles()
	plan, _ := f.requestPlan(request)

	f.corruptPacks(imagePacks, programSize)
	f.requireReadableBundle(plan)
}

func TestCorruptPlanIsComputedAgainAtOnce(t *testing.T) {
	f := startFixture(t, 1)
	request := f.pushBuild("stable", 1)
	imagePacks := f.listPackFiles()
	expected, _ := f.requestPlan(request)

	f.corruptPacks(imagePacks, 0)
	actual, _ := f.requestPlan(request)
	require.Equal(t, expected, actual)
	f.requireReadableBundle(actual)
}

func TestAgentWithAnotherUpdateFormatIsToldWhy(t *testing.T) {
	f := startFixture(t, 1)
	request := f.pushBuild("stable", 1)
	request.Codecs = []uint8{uint8(bundle.CodecStored), 201}
	_, err := client.Call(t.Context(), f.registry, protocol.CreatePlan, request)
	require.ErrorContains(t, err, "install the registry's release on the robot")
}
