package recipe_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestKnownIssueContentThatMovesBetweenLargeXZBlocksIsResent(t *testing.T) {
	t.Parallel()
	limits := bundle.ScaleLimits(128)
	blockSize := int(limits.GetMaxExpandedSize(0, true) * 2 / 3)
	text := archivetest.GenerateText(1, 2*blockSize)
	buildFile := func(plain []byte) []byte {
		return archivetest.BuildXZ(t, plain, "-0", fmt.Sprint("--block-size=", blockSize))
	}
	target := buildFile(text[blockSize/4:])
	size := encodeLimitedUpdate(t, "blocks.xz", target, buildFile(text), limits, bundle.SupportedCodecs()).downloadSize
	testenv.ExpectFailure(t, size < len(target)/25, "a deletion costs", size, "of", len(target), "bytes")
}

func TestKnownIssueOldBuildsHideABaseOfAnotherNameAndSize(t *testing.T) {
	t.Parallel()
	registry, model := &object.MemoryStore{}, archivetest.GenerateNoise(1, 100_000)
	bases := append(storeOldBuilds(t, registry), fileContents{"tools/model.bin": model}.storeImage(t, registry))
	target := fileContents{"shared": []byte("shared"), "tools/renamed.bin": model[5000:]}.storeImage(t, registry)
	require.Less(t, measureDownload(t, buildRecipe(t, registry, target, bases[len(bases)-2:]...), registry), len(model)/10)
	size := measureDownload(t, buildRecipe(t, registry, target, bases...), registry)
	testenv.ExpectFailure(t, size < len(model)/10, "bytes for a site with eight old builds:", size)
}
