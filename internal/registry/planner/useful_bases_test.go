package planner_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func generateContent(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

// pushWithMarkers pushes files and markerCount constant ones, which make an image more similar to others that have them.
func (f fixture) pushWithMarkers(tag string, markerCount int, files map[string][]byte) protocol.PlanRequest {
	directory := f.TempDir()
	for index := range markerCount {
		files[fmt.Sprint("marker", index)] = []byte("marker")
	}
	for name, content := range files {
		require.NoError(f, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
		require.NoError(f, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	return f.pushDirectory(tag, directory)
}

func TestOnlyBasesWithUsefulContentDistinguishPlans(t *testing.T) {
	f := startFixture(t, 1)
	program, added, held := generateContent(1, 200_000), generateContent(2, 100_000), generateContent(3, 30_000)
	editProgram := func(seed byte, size int) []byte { return slices.Concat(generateContent(seed, size), program[size:]) }

	primary := f.pushWithMarkers("primary", 10, map[string][]byte{"program": editProgram(4, 50_000)}).Manifest
	var useless []object.Digest
	for index := range byte(3) {
		files := map[string][]byte{"program": editProgram(5+index, 90_000), fmt.Sprintf("version-%d/part", index): generateContent(10+index, 20_000)}
		useless = append(useless, f.pushWithMarkers(fmt.Sprint("useless", index), 0, files).Manifest)
	}
	useful := map[string]object.Digest{
		"closer version":  f.pushWithMarkers("closer", 0, map[string][]byte{"program": editProgram(8, 100)}).Manifest,
		"similar content": f.pushWithMarkers("similar", 0, map[string][]byte{"other/name": added[100:]}).Manifest,
		"equal content":   f.pushWithMarkers("equal", 0, map[string][]byte{"other/copy": held}).Manifest,
	}
	request := f.pushWithMarkers("target", 10, map[string][]byte{"program": program, "added/part": added, "added/held": held})
	requestPlan := func(bases ...object.Digest) (plan protocol.Plan, downloadSize int64) {
		request.Bases = append(slices.Clone(bases), primary)
		response := servertest.CallRoute(t, f.registry, protocol.CreatePlan, request)
		plan, err := response.Plan.DecodeUnverified()
		require.NoError(t, err)
		return plan, f.measureDownload(response)
	}

	expected, plainSize := requestPlan()
	artifactCount := f.countArtifacts()
	for _, bases := range [][]object.Digest{useless[:1], useless[1:], useless} {
		actual, _ := requestPlan(bases...)
		require.Equal(t, expected, actual)
	}
	require.Equal(t, artifactCount, f.countArtifacts(), "a plan was computed for useless bases")

	for name, base := range useful {
		plan, size := requestPlan(useless[0], base)
		require.Equal(t, []object.Digest{primary, base}, plan.Bases, name)
		require.Less(t, size, plainSize-25_000, name)
	}
}
