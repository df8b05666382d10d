package runtimes_test

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRuntimesSeeEachMemberOfARelease(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	docker := f.startEngine("docker")
	f.startDaemon("containerd")
	f.writeFile("admin-token", f.cluster.AdminToken)
	runAdmin := func(arguments ...string) { f.runProgram("wisp", append(arguments, "--token-file", "admin-token")...) }
	f.startAgent("--follow", "stack:stable", "--docker-address", docker.socketPath)

	for _, build := range []string{"1", "2"} {
		for _, member := range []string{"left", "right"} {
			f.pushBuild(member + build)
			runAdmin("tag", "set", reference, member+":latest")
		}
		runAdmin("release", "create", "stack:stable", "left=left:latest", "right=right:latest")
		f.runProgram("wisp", "pull", "stack:stable")

		for _, member := range []string{"left", "right"} {
			name := "localhost/stack/" + member + ":stable"
			require.Equal(t, member+build, f.runProgram("docker run", "--pull=never", name, "busybox cat /version"))
			f.waitUntil(func(t *assert.CollectT) {
				output, err := f.newCommand("ctr run", "--rm", "--snapshotter", "wisp", name, rand.Text(), "/bin/busybox", "cat", "/version").Output()
				require.NoError(t, err)
				require.Equal(t, member+build, string(output))
			})
		}
	}
}
