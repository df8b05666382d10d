package runtimes_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
)

const unitDirectory = "../../../packaging/root/lib/systemd/system/"

// createRestartedContainer starts a container with a restart policy.
func (e *engine) createRestartedContainer(name, policy, image string) {
	prefix := slices.DeleteFunc(slices.Clone(e.prefixes[e.name+" run"]), func(argument string) bool { return argument == "--rm" })
	e.runProgram(prefix[0], append(prefix[1:], "--detach", "--name", name, "--restart", policy, "--stop-signal", "KILL", image, "/bin/busybox", "sleep", "600")...)
}

// runUnitCommand runs a command of the package's drop-in for unit, with path as its last argument.
func (e *engine) runUnitCommand(t *testing.T, unit string, index int, path string) error {
	arguments := listUnitCommands(t, unitDirectory+unit+".service.d/wisp-restart-policies.conf", "/usr/bin/wisp ")[index]
	return e.newCommand("wisp", append(arguments[:len(arguments)-1], path)...).Run()
}

func TestDockerRestartsOnlyTheContainersOfVerifiedImports(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("docker")
	e.recordEngineConfig()
	e.writeFile("configured.json", `{"data-root": "`+e.directory+`/docker"}`)
	importer := e.newImporter(e.socketPath)
	require.NoError(t, e.importImage(importer, newBusyboxImage(t, storetest.NewImage(), "first"), reference))
	require.NoError(t, e.importImage(importer, newDamageableImage(t, "other", "1 m/s"), "other:stable"))
	e.runProgram("sh", "-c", "mkdir -p foreign/bin && cp build/busybox foreign/bin && tar -C foreign -cf foreign.tar .")
	e.runProgram("docker", "import", "foreign.tar", "localhost/foreign")
	for name, image := range map[string]string{"intact": containerdName, "damaged": "localhost/other:stable", "foreign": "localhost/foreign"} {
		e.createRestartedContainer(name, "always", image)
	}
	e.createRestartedContainer("stopped", "unless-stopped", containerdName)
	e.runProgram("docker", "stop", "stopped")

	boot := func() {
		e.stopDaemon()
		e.newImporterAfterBoot(e.socketPath)
		require.NoError(t, e.runUnitCommand(t, "docker", 0, "configured.json"))
		e = e.startEngine("docker")
	}
	listRunning := func() []string { return strings.Fields(e.runProgram("docker", "ps", "--format", "{{.Names}}")) }
	flipByte(t, e.findLayerFile("a/limit"))
	boot()
	require.Equal(t, []string{"foreign"}, listRunning())

	boot() // The suspension outlasts a power loss.
	require.Error(t, e.runUnitCommand(t, "docker", 1, "configured.json"))
	require.ElementsMatch(t, []string{"foreign", "intact"}, listRunning())
	require.Equal(t, "always\nunless-stopped\nno", e.runProgram("docker", "inspect", "--format", "{{.HostConfig.RestartPolicy.Name}}", "intact", "stopped", "damaged"))

	boot() // An agent resumes the policies too.
	importer = e.newImporter(e.socketPath)
	require.Error(t, importer.Reconcile(t.Context()))
	require.ElementsMatch(t, []string{"foreign", "intact"}, listRunning())
	require.Contains(t, importer.ListFailures(t.Context()), "other:stable")
}

func TestPodmanUnitFailsForAContainerOfADamagedImport(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("podman")
	check := func() error { return e.runUnitCommand(t, "podman-restart", 0, e.directory+"/podman") }
	require.NoError(t, check(), "podman has no imports")

	e.recordEngineConfig()
	require.NoError(t, e.importImage(e.newImporter(e.socketPath), newDamageableImage(t, "first", "1 m/s"), reference))
	e.createRestartedContainer("app", "always", containerdName)
	e.runProgram("podman", "stop", "app")
	e.newImporterAfterBoot(e.socketPath)
	require.NoError(t, check())

	flipByte(t, e.findLayerFile("a/limit"))
	e.newImporterAfterBoot(e.socketPath)
	require.Error(t, check())
	e.runProgram("podman", "rm", "app")
	require.NoError(t, check())
}
