package emulation

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/updater"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func pushRandomImage(t *testing.T, bed *testbed.Testbed, reference string, byteCount int) {
	directory, content := t.TempDir(), make([]byte, byteCount)
	_, _ = rand.Read(content) // It never fails.
	require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), content, 0o644))
	_, err := bed.Admin.RunCommand(t.Context(), "push", "rootfs:"+directory, reference)
	require.NoError(t, err)
}

// pullRandomImages returns an image for each of references.
func pullRandomImages(t *testing.T, bed *testbed.Testbed, references ...string) []site.Image {
	directory := t.TempDir()
	for _, reference := range references {
		pushRandomImage(t, bed, reference, 100)
		_, err := bed.Admin.RunCommand(t.Context(), "pull", reference, "--data-dir", directory)
		require.NoError(t, err)
	}
	pulled, err := store.OpenExisting(directory)
	require.NoError(t, err)
	images, _, err := updater.ListImages(t.Context(), pulled)
	require.NoError(t, err)
	return images
}

func TestLeaderReviewsItsPlan(t *testing.T) {
	testenv.RequireRoot(t)
	testenv.AllowImmutableFiles(t)
	directory := t.TempDir()
	bed, err := testbed.Start(t.Context(), testbed.Config{Executable: testenv.BuildWisp(t), Directory: directory, NodeCount: 1})
	require.NoError(t, err)
	defer func() { require.NoError(t, bed.Close()) }()
	images := pullRandomImages(t, bed, "app:a", "app:b", "app:c")
	pushRandomImage(t, bed, "app:stable", 15e6) // Its download would take 5 minutes.

	config := Config{InitialImages: images[:1], Directory: filepath.Join(directory, "site"), Verifier: new(Verifier)}
	lan, err := bed.Network.AddSite(link.UplinkConfig{Down: link.Conditions{BitsPerSecond: 400e3}}, link.LANConfig{MTU: 1500})
	require.NoError(t, err)
	var errs [6]error
	config.Host, errs[0] = lan.AddHost()
	config.FollowedTag, errs[1] = protocol.ParseReference("app:stable")
	config.StoreTemplate, errs[2] = CreateStoreTemplate(t.TempDir())
	config.Logger, errs[3] = bed.OpenLogger("site")
	config.Registry, errs[4] = bed.DescribeRegistry().LoadClientConfig()
	config.Registry.PrepareSocket = bed.Admin.Host.ReplaceSocket
	config.Robots, errs[5] = EnrollSite(t.Context(), config.Registry, "site", 1, config.FollowedTag)
	require.NoError(t, errors.Join(errs[:]...))
	emulated, err := NewSite(t.Context(), config)
	require.NoError(t, err)
	bed.StartTask(emulated.Run)
	// A plan whose download has not begun would be replaced without a review.
	require.Eventually(t, func() bool { return lan.Uplink().Traffic().Down.PayloadBytes > 2*protocol.SegmentSize }, 2*time.Minute, 50*time.Millisecond)

	// Each new image causes a review. The second one starts only after the first has its result.
	for index, image := range images[1:] {
		emulated.coordinator.Publish(func(self *site.Member) { self.Manifests = append(self.Manifests, image.Manifest) })
		require.Eventually(t, func() bool {
			content, err := os.ReadFile(filepath.Join(directory, testbed.LogDirectory, "site.log"))
			return err == nil && strings.Count(string(content), "type=site.ReviewPlan") > index
		}, 2*time.Minute, 50*time.Millisecond)
	}
}
