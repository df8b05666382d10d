package runtimes_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
