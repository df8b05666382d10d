package distribution_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

func TestCollectionKeepsOriginalLayersIfConfigured(t *testing.T) {
	f := newFixture(t, 1)
	layer := ocitest.BuildLayer(t, ocitest.NewFile("text", generateText(1)))
	f.pushImage("app", "latest", f.buildImage("amd64", layer))
	storedSizes := map[bool]int64{}
	for _, keepsOriginals := range []bool{true, false} {
		f.StopNode(0)
		f.Configs[0].KeepsOriginalLayers = keepsOriginals
		f.StartStoppedNodes()
		f.collectGarbage()
		storedSizes[keepsOriginals] = f.getStoredSize()
	}
	require.Less(t, storedSizes[false], storedSizes[true]*3/4)
}
