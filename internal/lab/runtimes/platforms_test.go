package runtimes_test

import (
	"crypto/rand"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

func TestTagKeepsPlatformOfItsFollowersUnlessForced(t *testing.T) {
	t.Parallel()
	f, source := newFixture(t), ocitest.NewLayout(t, t.TempDir())
	layer := ocitest.BuildLayer(t, ocitest.NewFile("file", "content"))
	amd64, arm64 := source.AddImage("amd64", layer), source.AddImage("arm64", layer)
	both, amd64Only, arm64Only := source.AddTag("both", source.AddIndex(amd64, arm64)), source.AddTag("amd64", amd64), source.AddTag("arm64", arm64)
	f.writeFile("token", f.cluster.AdminToken)
	f.prefixes["admin"] = []string{f.prefixes["wisp"][0], "--token-file", "token"}
	f.runProgram("admin", "push", both, reference)
	f.runProgram("admin", "push", amd64Only, "app:candidate")
	f.startDaemon("wisp", "agent", "--follow", reference, "--listen", "127.0.0.1:0", "--log-level", "warn", "--platform", "linux/arm64")
	f.waitForOutput(reference, "admin", "fleet", "status", "--json")
	f.runProgram("admin", "rollout", "wait", reference, "--timeout", "1m")

	for _, arguments := range [][]string{
		{"admin", "push", amd64Only, reference},
		{"admin", "tag", "set", "app:candidate", reference},
		{"skopeo", "copy", "--dest-creds", "user:" + f.cluster.AdminToken, amd64Only, "docker://" + f.registryHost + "/" + reference},
	} {
		command := f.newCommand(arguments[0], arguments[1:]...)
		command.Stderr = nil
		output, err := command.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "robots of platform linux/arm64 follow "+reference)
	}

	f.runProgram("admin", "push", arm64Only, reference)
	require.Contains(t, f.runProgram("admin", "archive", "save", reference, "archive", "--platform", "linux/arm64/v8"), "linux/arm64\n")
	f.runProgram("admin", "tag", "set", "app:candidate", reference, "--force")
	f.runProgram("admin", "push", both, reference)
	f.runProgram("admin", "push", amd64Only, reference, "--force")
}

func TestContainerdFollowsAnotherPlatformOfTheSameVersion(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	batch, err := f.store.NewBatch()
	require.NoError(t, err)
	defer batch.Close()
	var version manifest.Version
	for _, platform := range []string{"linux/amd64", "linux/amd64/v2"} {
		image := newBusyboxImage(t, storetest.NewImage(), platform)
		image.Config = `{"config": {"Env": ["PLATFORM=` + platform + `"]}}`
		version.Platforms = append(version.Platforms, manifest.PlatformManifest{Platform: platform, Manifest: image.PutObjects(t, batch, reference, 1).Manifest})
	}
	digest, err := manifest.StoreVersion(t.Context(), batch, &version)
	require.NoError(t, errors.Join(err, batch.Commit(t.Context())))

	f.startDaemon("containerd")
	f.startAgent()
	for _, platform := range version.Platforms {
		require.NoError(t, f.store.SetReady(t.Context(), store.Image{Reference: "other:stable", Version: digest, Manifest: platform.Manifest}))
		f.waitUntil(func(t *assert.CollectT) {
			output, _ := f.newCommand("ctr run", "--rm", "--snapshotter", "wisp", "localhost/other:stable", rand.Text(),
				"/bin/busybox", "sh", "-c", "echo $PLATFORM; /bin/busybox cat /version").Output()
			require.Equal(t, platform.Platform+"\n"+platform.Platform, string(output))
		})
	}
}
