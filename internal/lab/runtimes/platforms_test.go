package runtimes_test

import (
	"crypto/rand"
	"errors"
	"os/exec"
	"path"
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

// storePlatforms returns the images of one version, whose $PLATFORM and /version are the elements of platforms.
func (f *fixture) storePlatforms(t *testing.T, platforms []string) (images []store.Image) {
	batch, err := f.store.NewBatch()
	require.NoError(t, err)
	defer batch.Close()
	var version manifest.Version
	for _, platform := range platforms {
		image := newBusyboxImage(t, storetest.NewImage(), platform)
		image.Config = `{"config": {"Env": ["PLATFORM=` + platform + `"]}}`
		version.Platforms = append(version.Platforms, manifest.PlatformManifest{Platform: platform, Manifest: image.PutObjects(t, batch, reference, 1).Manifest})
	}
	digest, err := manifest.StoreVersion(t.Context(), batch, &version)
	require.NoError(t, errors.Join(err, batch.Commit(t.Context())))

	for _, platform := range version.Platforms {
		images = append(images, store.Image{Reference: "other:stable", Version: digest, Manifest: platform.Manifest})
	}
	return images
}

func (f *fixture) readContainerdPlatform() string {
	output, _ := f.newCommand("ctr run", "--rm", "--snapshotter", "wisp", "localhost/other:stable", rand.Text(),
		"/bin/busybox", "sh", "-c", "echo $PLATFORM; /bin/busybox cat /version").Output()
	return string(output)
}

func (f *fixture) waitForContainerdPlatform(expected string) {
	f.waitUntil(func(t *assert.CollectT) { require.Equal(t, expected+"\n"+expected, f.readContainerdPlatform()) })
}

// createPlatformContainers activates each of platforms, and creates a container that is named by its last element.
func (f *fixture) createPlatformContainers(t *testing.T, platforms []string) (agent *exec.Cmd) {
	images := f.storePlatforms(t, platforms)
	f.startDaemon("containerd")
	agent = f.startAgent()
	for index, image := range images {
		require.NoError(t, f.store.SetReady(t.Context(), image))
		f.waitForContainerdPlatform(platforms[index])
		f.runProgram("ctr", "containers", "create", "--snapshotter", "wisp", "localhost/other:stable", path.Base(platforms[index]), "/bin/busybox", "cat", "/version")
	}
	return agent
}

func TestContainerdFollowsAnotherPlatformOfTheSameVersion(t *testing.T) {
	t.Parallel()
	f, platforms := newFixture(t), []string{"linux/amd64", "linux/amd64/v2"}
	f.createPlatformContainers(t, platforms)
	for _, platform := range platforms {
		require.Equal(t, platform, f.runProgram("ctr", "tasks", "start", "--fifo-dir", f.directory+"/fifo", path.Base(platform)))
	}
}

func TestStartsIgnoreAPlatformThatIsOnlyReady(t *testing.T) {
	t.Parallel()
	f, platforms := newFixture(t), []string{"linux/amd64", "linux/amd64/v2"}
	images := f.storePlatforms(t, platforms)
	require.NoError(t, errors.Join(f.store.ConfigureActivation(true, nil), f.store.SetReady(t.Context(), images[0]), f.store.SetReady(t.Context(), images[1])))
	f.startDaemon("containerd")
	f.startAgent("--manual-activation")
	f.waitForOutput("other:stable", "ctr", "images", "list")
	require.Equal(t, platforms[0]+"\n"+platforms[0], f.readContainerdPlatform())
	require.Equal(t, platforms[0], f.runProgram("wisp", "run", "other@"+images[0].Version.String(), "--", "/bin/busybox", "cat", "/version"))

	f.runProgram("wisp", "activate", "other:stable")
	f.waitForContainerdPlatform(platforms[1])
}

func TestFailedPlatformIsRolledBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	images := f.storePlatforms(t, []string{"linux/amd64", "linux/amd64/v2"})
	require.NoError(t, errors.Join(f.store.ConfigureActivation(false, []string{"other:stable"}), f.store.SetReady(t.Context(), images[0]), f.store.SetReady(t.Context(), images[1])))
	status := f.rejectActiveImage("other:stable")
	require.Equal(t, images[0], status.Active)
	require.NotEmpty(t, status.HealthFailure)
	require.True(t, status.NeedsStep())
}
