package push

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// corruptLargeFiles inverts the middle byte of each file below directory that has suffix and at least minSize bytes.
func corruptLargeFiles(t *testing.T, directory, suffix string, minSize int) {
	corruptedCount := 0
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.HasSuffix(path, suffix) {
			return nil //nolint:nilerr // A running node removes temporary files.
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) < minSize {
			return err
		}
		content[len(content)/2] ^= 0xff
		corruptedCount++
		return os.WriteFile(path, content, 0o600)
	}))
	require.Positive(t, corruptedCount)
}

func TestPushReplacesReplicasThatWereDamagedSinceTheLastPush(t *testing.T) {
	t.Parallel()
	for name, isPrepared := range map[string]bool{"prepared": true, "node of release 3": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := servertest.Start(t, 1)
			registry := interceptRoute(t, cluster, protocol.PrepareCommit.Path, func(_ int32, writer http.ResponseWriter, forward func(http.ResponseWriter)) {
				if isPrepared {
					forward(writer)
				} else {
					writer.WriteHeader(http.StatusNotFound)
				}
			})
			base := buildRandomLayer(t, 1, 20, 50_000)
			pushAndVerify(t, cluster, registry, ocitest.BuildSource(t, base))
			pushAndVerify(t, cluster, registry, ocitest.BuildSource(t, base, buildRandomLayer(t, 2, 1, 10)))
			corruptLargeFiles(t, cluster.DataDirectories[0], ".pack", 900_000)
			result := pushAndVerify(t, cluster, registry, ocitest.BuildSource(t, base, buildRandomLayer(t, 3, 1, 10)))
			require.Greater(t, result.UploadedBytes, int64(50_000))
		})
	}
}

func TestRepeatedCommitReadsReplicasAgainAfterALongUpload(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	small, large := buildRandomLayer(t, 1, 1, 500_000), buildRandomLayer(t, 2, 1, 1_000_000)
	for _, location := range []string{ocitest.BuildSource(t, small), ocitest.BuildSource(t, small, large)} {
		_, err := pushLocation(t.Context(), cluster.NewClient(cluster.AdminToken), location, protocol.Reference{Repository: "other", Tag: "first"}, Options{})
		require.NoError(t, err)
	}

	// The first commit finds the large file missing. The small one is damaged after that commit has read it.
	// An encoder could find earlier damage, and the push would then upload before its first commit.
	registry := interceptRoute(t, cluster, protocol.CommitVersion.Path, func(requestNumber int32, writer http.ResponseWriter, forward func(http.ResponseWriter)) {
		switch requestNumber {
		case 1:
			corruptLargeFiles(t, cluster.DataDirectories[0], ".pack", 900_000)
		case 2:
			corruptLargeFiles(t, cluster.DataDirectories[0], ".pack", 400_000)
		}
		forward(writer)
	})
	result, err := pushLocation(t.Context(), registry, ocitest.BuildSource(t, small, large), testTarget, Options{maxReadAge: time.Nanosecond})
	require.NoError(t, err)
	require.Greater(t, result.UploadedBytes, int64(1_500_000))
	requireRetrievable(t, cluster, result)
}

func TestDamagedCachedLayerMovesNoTag(t *testing.T) {
	t.Parallel()
	cluster, directory := servertest.Start(t, 1), t.TempDir()
	registry, layout := cluster.NewClient(cluster.AdminToken), ocitest.NewLayout(t, directory)
	location := layout.AddTag("1", layout.AddImage("amd64", buildRandomLayer(t, 1, 1, 100_000)))
	cache, err := ociimage.OpenDiskCache(t.TempDir(), "secret")
	require.NoError(t, err)
	_, err = pushLocation(t.Context(), registry, location, protocol.Reference{Repository: "other", Tag: "first"}, Options{Cache: cache})
	require.NoError(t, err)

	corruptLargeFiles(t, directory, "", 100_000)
	_, err = pushLocation(t.Context(), registry, location, testTarget, Options{Cache: cache})
	require.ErrorIs(t, err, ociimage.ErrInvalid)
	requireNoTag(t, cluster)
}

func TestCommitDoesNotRelyOnAnOldPreparation(t *testing.T) {
	t.Parallel()
	prepared := &preparation{requestID: "prepared"}
	prepared.endTime.Store(new(time.Now()))
	require.Equal(t, "prepared", prepared.selectRequestID())
	prepared.endTime.Store(new(time.Now().Add(-2 * defaultMaxReadAge)))
	require.NotEqual(t, "prepared", prepared.selectRequestID())
}

func TestRegistryPlansAnUpdateBeforeItsCommit(t *testing.T) {
	t.Parallel()
	for name, repositories := range map[string][]string{"unlimited token": nil, "limited token": {"robot/*"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := servertest.Start(t, 1)
			mayCommit := make(chan struct{})
			config := newInterceptedConfig(t, cluster, protocol.CommitVersion.Path, func(requestNumber int32, writer http.ResponseWriter, forward func(http.ResponseWriter)) {
				if requestNumber > 1 {
					select {
					case <-mayCommit:
					case <-t.Context().Done():
					}
				}
				forward(writer)
			})
			config.Token = cluster.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopePush, Repositories: repositories})
			registry, err := client.New(config)
			require.NoError(t, err)
			defer registry.Close()
			base := buildRandomLayer(t, 1, 2, minAnnouncedSize)
			pushAndVerify(t, cluster, registry, ocitest.BuildSource(t, base))

			location, results := ocitest.BuildSource(t, base, buildRandomLayer(t, 2, 1, minAnnouncedSize)), make(chan error, 1)
			go func() {
				_, err := pushLocation(t.Context(), registry, location, testTarget, Options{})
				results <- err
			}()
			testenv.WaitUntil(t, func() bool {
				records, _, _ := kv.NewTable[any](cluster.Nodes[0].Metadata.KV, "artifacts").List(t.Context(), "")
				return len(records) > 0
			})
			close(mayCommit)
			require.NoError(t, <-results)
		})
	}
}
