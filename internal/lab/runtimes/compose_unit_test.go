package runtimes_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

const composeUnitPath = "../../../packaging/root/usr/share/doc/wisp/examples/compose-application.service"

// listUnitCommands returns the arguments that follow prefix in the commands of a unit file, in their order.
func listUnitCommands(t *testing.T, path, prefix string) (commands [][]string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for line := range strings.Lines(string(content)) {
		if _, arguments, found := strings.Cut(line, prefix); found && strings.HasPrefix(line, "Exec") {
			commands = append(commands, strings.Fields(arguments))
		}
	}
	require.NotEmpty(t, commands)
	return commands
}

func TestComposeUnitKeepsAnonymousVolumesAndNeverPulls(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("docker")
	e.prefixes["compose"] = []string{testenv.RequireProgram(t, "docker-compose"), "--host", "unix://" + e.socketPath, "--project-name", "robot"}
	e.writeFile("docker-compose.yml", "services:\n  app:\n    image: localhost/app:stable\n    network_mode: none\n    container_name: app\n    volumes: [/state]\n")
	importer := e.newImporter(e.socketPath)
	for _, version := range []string{"1", "2"} {
		image := newBusyboxImage(t, storetest.NewImage(), version)
		image.Config = `{"config": {"Cmd": ["/bin/busybox", "sh", "-c", "/bin/busybox cat /version >>/state/history"]}}`
		require.NoError(t, e.importImage(importer, image, reference))
		for _, arguments := range listUnitCommands(t, composeUnitPath, "docker compose ") {
			if arguments[0] == "up" { // Compose 1 lacks the flag.
				index := slices.Index(arguments, "--pull")
				require.Equal(t, "never", arguments[index+1])
				arguments = slices.Delete(arguments, index, index+2)
			}
			e.runProgram("compose", arguments...)
		}
	}
	e.runProgram("docker", "cp", "app:/state/history", "history")
	require.Equal(t, "12", e.runProgram("cat", "history"))
}
