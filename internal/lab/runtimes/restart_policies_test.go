package runtimes_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/publisher"
	"github.com/wisp-registry/wisp/internal/publisher/publishertest"
)

const unitDirectory = "../../../packaging/root/lib/systemd/system/"

// createRestartedContainer starts a container with a restart policy.
func (e *engine) createRestartedContainer(name, policy, image string, flags ...string) {
	prefix := slices.DeleteFunc(slices.Clone(e.prefixes[e.name+" run"]), func(argument string) bool { return argument == "--rm" })
	e.runProgram(prefix[0], append(slices.Concat(prefix[1:], flags), "--detach", "--name", name, "--restart", policy, "--stop-signal", "KILL", image, "/bin/busybox", "sleep", "600")...)
}

// runUnitCommand runs a command of the package's drop-in for unit, with path as its last argument.
func (e *engine) runUnitCommand(t *testing.T, unit string, index int, path string) error {
	arguments := listUnitCommands(t, unitDirectory+unit+".service.d/wisp-restart-policies.conf", "/usr/bin/wisp ")[index]
	return e.newCommand("wisp", append(arguments[:len(arguments)-1], path)...).Run()
}

// importForeignImage creates localhost/foreign without the importer.
func (e *engine) importForeignImage() {
	e.runProgram("sh", "-c", "mkdir -p foreign/bin && cp build/busybox foreign/bin && tar -C foreign -cf foreign.tar .")
	e.runProgram(e.name, "import", "foreign.tar", "localhost/foreign")
}

// startConfiguredDocker returns a Docker with an import, and with the files that the drop-in's commands read.
func startConfiguredDocker(t *testing.T) *engine {
	e := newFixture(t).startEngine("docker")
	e.recordEngineConfig()
	e.writeFile("configured.json", `{"data-root": "`+e.directory+`/docker"}`)
	require.NoError(t, e.importImage(e.newImporter(e.socketPath), newBusyboxImage(t, storetest.NewImage(), "first"), reference))
	return e
}

// restartDocker includes the drop-in's first command.
func (e *engine) restartDocker(t *testing.T) {
	e.stopDaemon()
	require.NoError(t, e.runUnitCommand(t, "docker", 0, "configured.json"))
	*e = *e.startEngine("docker")
}

func (e *engine) listRunningContainers() []string {
	return strings.Fields(e.runProgram(e.name, "ps", "--format", "{{.Names}}"))
}

func TestDockerRestartsOnlyTheContainersOfVerifiedImports(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("docker")
	e.recordEngineConfig()
	e.writeFile("configured.json", `{"data-root": "`+e.directory+`/docker"}`)
	importer := e.newImporter(e.socketPath)
	require.NoError(t, e.importImage(importer, newBusyboxImage(t, storetest.NewImage(), "first"), reference))
	require.NoError(t, e.importImage(importer, newDamageableImage(t, "other", "1 m/s"), "other:stable"))
	e.importForeignImage()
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

func TestContainersAreResumedAfterTheirDependencies(t *testing.T) {
	t.Parallel()
	e := startConfiguredDocker(t)
	e.importForeignImage()
	e.createRestartedContainer("first", "always", containerdName)
	e.createRestartedContainer("second", "always", "localhost/foreign", "--pid", "container:first")
	e.createRestartedContainer("third", "always", "localhost/foreign", "--pid", "container:second")
	e.createRestartedContainer("fourth", "always", containerdName, "--pid", "container:third")

	e.restartDocker(t)
	require.NoError(t, e.runUnitCommand(t, "docker", 1, "configured.json"))
	require.ElementsMatch(t, []string{"first", "second", "third", "fourth"}, e.listRunningContainers())
}

func TestContainerOfALostRecordStaysSuspended(t *testing.T) {
	t.Parallel()
	e := startConfiguredDocker(t)
	e.createRestartedContainer("app", "always", containerdName)
	require.NoError(t, os.RemoveAll(e.directory+"/data/docker"))
	e.recordEngineConfig()
	require.NoError(t, e.newImporter(e.socketPath).Reconcile(t.Context()))

	e.restartDocker(t)
	importer := e.newImporter(e.socketPath)
	require.ErrorContains(t, importer.Reconcile(t.Context()), "the record of its image is lost")
	require.Empty(t, e.listRunningContainers())
	require.Contains(t, importer.ListFailures(t.Context()), reference)

	e.runProgram("docker", "rm", "app")
	require.NoError(t, importer.Reconcile(t.Context()))
}

func TestSuspensionEndsOnceDockerGetsNoImports(t *testing.T) {
	t.Parallel()
	e := startConfiguredDocker(t)
	e.createRestartedContainer("app", "always", containerdName)
	restore := func() { e.runProgram("wisp", "restart-policies", "restore", "configured.json") }
	readPolicy := func() string {
		return e.runProgram("docker", "inspect", "--format", "{{.HostConfig.RestartPolicy.Name}}", "app")
	}

	e.restartDocker(t)
	require.Equal(t, "no", readPolicy())
	restore()
	require.Equal(t, "always", readPolicy(), "while Docker runs")
	require.NoFileExists(t, e.directory+"/docker/wisp-imports")

	e.restartDocker(t)
	e.stopDaemon()
	restore()
	e = e.startEngine("docker")
	require.Equal(t, "always", readPolicy(), "while Docker is stopped")

	e.restartDocker(t)
	require.Equal(t, "no", readPolicy())
	e.writeFile("data/docker/disabled", "")
	e.restartDocker(t)
	require.Equal(t, []string{"app"}, e.listRunningContainers(), "without docker_address")
}

// prepareSignedImportsOfRelease4 returns a Docker with a container of the first of three signed versions, whose records lack those versions.
func prepareSignedImportsOfRelease4(t *testing.T) *engine {
	e := startConfiguredDocker(t)
	e.createRestartedContainer("app", "always", containerdName)
	signer := publishertest.NewSigner(t)
	for index, version := range []string{"second", "third"} {
		newBusyboxImage(t, storetest.NewImage(), version).MakeReady(t, e.store, reference, uint64(index+2))
	}
	require.NoError(t, e.newImporter(e.socketPath).Reconcile(t.Context()))

	statePath := e.directory + "/data/docker/state.json"
	var state map[string]any
	require.NoError(t, durable.ReadJSON(statePath, &state))
	require.NoError(t, e.store.SetPublisherKeys([]publisher.Key{signer.Key}))
	for _, value := range state["images"].(map[string]any) {
		record := value.(map[string]any)
		statement := publisher.Statement{Repository: strings.Split(reference, ":")[0]}
		require.NoError(t, statement.Version.UnmarshalText([]byte(record["version"].(string))))
		require.NoError(t, e.store.RecordSignature(statement, []publisher.Signature{signer.SignStatement(statement)}))
		delete(record, "version")
	}
	require.NoError(t, durable.WriteJSON(statePath, state, 0o600))
	return e
}

func TestKnownIssueContainerOfACollectedImportOfRelease4StaysSuspended(t *testing.T) {
	t.Parallel()
	e := prepareSignedImportsOfRelease4(t)
	_, err := e.store.Collect(t.Context(), store.CollectOptions{EvictsAll: true})
	require.NoError(t, err)
	e.restartDocker(t)
	err = e.runUnitCommand(t, "docker", 1, "configured.json")
	testenv.ExpectFailure(t, len(e.listRunningContainers()) == 1, err)
}

func TestContainerOfASignedImportOfRelease4IsResumed(t *testing.T) {
	t.Parallel()
	e := prepareSignedImportsOfRelease4(t)
	e.restartDocker(t)
	require.NoError(t, e.runUnitCommand(t, "docker", 1, "configured.json"))
	require.Equal(t, []string{"app"}, e.listRunningContainers())
}

func TestPodmanUnitPassesIfItStartsNoImport(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("podman")
	check := func() error { return e.runUnitCommand(t, "podman-restart", 0, e.directory+"/podman") }
	e.recordEngineConfig()
	require.NoError(t, e.importImage(e.newImporter(e.socketPath), newDamageableImage(t, "first", "1 m/s"), reference))
	e.createRestartedContainer("app", "unless-stopped", containerdName)
	e.runProgram("podman", "stop", "app")
	flipByte(t, e.findLayerFile("a/limit"))
	e.newImporterAfterBoot(e.socketPath)
	require.NoError(t, check())

	e.stopDaemon()
	e.runProgram("podman", "rm", "app")
	require.NoError(t, check())
}

func TestKnownIssuePodmanUnitNeedsTheSocketForAContainerWithoutAPolicy(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("podman")
	check := func() error { return e.runUnitCommand(t, "podman-restart", 0, e.directory+"/podman") }
	e.recordEngineConfig()
	require.NoError(t, e.importImage(e.newImporter(e.socketPath), newBusyboxImage(t, storetest.NewImage(), "first"), reference))
	e.runProgram("podman", "create", "--name", "app", "--restart", "always", containerdName, "/bin/busybox")
	e.stopDaemon()
	require.Error(t, check(), "the unit would start an unverified import")

	e.runProgram("podman", "rm", "app")
	e.runProgram("podman", "create", containerdName, "/bin/busybox")
	err := check()
	testenv.ExpectFailure(t, err == nil, err)
}
