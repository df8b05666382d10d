package packaging_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// installation is the chart on a controlPlane, with the core nodes a, b and c in three zones, and the edge edge1.
type installation struct {
	*kubelet
	executable, clusterDirectory string
	helmArguments                []string
}

// installChart returns nil in the process that has run the test in a network namespace. It does not form the cluster.
func installChart(t *testing.T, helmArguments ...string) *installation {
	requireChart(t)
	for _, program := range []string{"etcd", "kube-apiserver", "kube-controller-manager", "nsenter", "openssl", "runc", "skopeo", "umoci"} {
		testenv.RequireProgram(t, program)
	}
	const imageVariable = "WISP_TEST_IMAGE"
	executable, imagePath := testenv.BuildWisp(t), os.Getenv(imageVariable)
	if imagePath == "" { // The go command may need the module proxy, which the namespace does not reach.
		t.Parallel()
		imagePath = filepath.Join(t.TempDir(), "image.tar")
		runProgram(t, "", "go", "run", "./image", imagePath, "1.2.3", "../LICENSE", runtime.GOARCH+"="+executable)
	}
	home := t.TempDir()
	if !testenv.EnterNetworkNamespace(t, bridgeCommands, imageVariable+"="+imagePath, "HELM_CACHE_HOME="+home, "HELM_CONFIG_HOME="+home, "KUBECACHEDIR="+home) {
		return nil
	}

	i := &installation{executable: executable, clusterDirectory: filepath.Join(t.TempDir(), "cluster")}
	i.kubelet = startKubelet(startControlPlane(t), unpackImage(t, imagePath, runtime.GOARCH))
	i.helmArguments = append([]string{"wisp", "chart", "--values", i.clusterDirectory + "/kubernetes-values.yaml", "--set", "image.repository=example.com/wisp"}, helmArguments...)
	i.runWisp("registry init --output-dir @ --kubernetes wisp --node a --node b --node c --node edge1 --role edge1=edge " +
		"--zone a=east --zone b=west --zone c=north --zone edge1=east --host " + strings.Join(slices.Collect(maps.Values(podAddresses)), ","))
	t.Setenv("WISP_REGISTRY", "https://"+podAddresses["wisp-b-0"]+":7443,https://"+podAddresses["wisp-c-0"]+":7443")
	t.Setenv("WISP_CA_FILE", i.clusterDirectory+"/ca.pem")
	t.Setenv("WISP_TOKEN", runProgram(t, i.clusterDirectory, "cat", "admin-token"))
	return i
}

// runWisp replaces @ with the cluster's directory, and returns the standard output.
func (i *installation) runWisp(arguments string) string {
	i.t.Helper()
	var errorOutput strings.Builder
	command := exec.CommandContext(i.t.Context(), i.executable, strings.Fields(strings.ReplaceAll(arguments, "@", i.clusterDirectory))...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(i.t, err, "wisp %s: %s%s", arguments, output, &errorOutput)
	return string(output)
}

// applyManifests creates the missing Secrets, and runs "helm install" or "helm upgrade".
func (i *installation) applyManifests(helmCommand string) string {
	i.t.Helper()
	existing := getObject[corev1.SecretList](i.controlPlane, corePath+"secrets").Items
	for _, secret := range decodeObjects[corev1.Secret](i.t, runProgram(i.t, i.clusterDirectory, "cat", "kubernetes-secrets.yaml"), "Secret") {
		if !slices.ContainsFunc(existing, func(other corev1.Secret) bool { return other.Name == secret.Name }) {
			require.NoError(i.t, i.Call(i.t.Context(), http.MethodPost, corePath+"secrets", secret, nil))
		}
	}
	output := runProgram(i.t, "", append([]string{"helm", helmCommand}, i.helmArguments...)...)
	require.NotContains(i.t, output, "Warning")
	return output
}

// formCluster requires that the nodes wait, and then runs the command that "helm install" has printed.
func (i *installation) formCluster(notes string) {
	i.t.Helper()
	i.waitForEmptyNodes()
	_, command, _ := strings.Cut(notes, " exec ")
	command, _, _ = strings.Cut(command, "\n")
	podName, arguments, _ := strings.Cut(command, " -- ")
	output, err := i.executeInPod(podName, strings.Fields(arguments)...)
	require.NoError(i.t, err, output)
	testenv.WaitUntil(i.t, func() bool { return i.countReadyPods() == 4 })
}

// waitForEmptyNodes returns once every core node has found that all have empty volumes, and has formed no cluster.
func (i *installation) waitForEmptyNodes() {
	i.t.Helper()
	for _, podName := range []string{"wisp-a-0", "wisp-b-0", "wisp-c-0"} {
		testenv.WaitUntil(i.t, func() bool {
			output, err := i.checkNode(podName)
			return err != nil && strings.Contains(output, "every node has an empty data directory")
		})
	}
}

func (i *installation) checkNode(podName string) (string, error) {
	return i.executeInPod(podName, "wisp", "registry", "check", "--config", "/etc/wisp/node/config.toml")
}

func (i *installation) evictPod(name string) error {
	eviction := map[string]any{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": map[string]string{"name": name}}
	return i.Call(i.t.Context(), http.MethodPost, corePath+"pods/"+name+"/eviction", eviction, nil)
}

func (i *installation) pushRelease(content string) {
	directory := i.t.TempDir()
	require.NoError(i.t, os.WriteFile(filepath.Join(directory, "release"), []byte(content), 0o644))
	i.runWisp("push rootfs:" + directory + " app:stable")
}

func TestChartFormsAClusterThatServesARobotThroughAnEdge(t *testing.T) {
	i := installChart(t, "--set", "backup.location=/backup/wisp,backup.claimName=backup,backup.tokenSecret=backup-token,monitoring.tokenSecret=status-token")
	if i == nil {
		return
	}
	unrestrictedPod := json.RawMessage(`{"metadata": {"name": "root"}, "spec": {"containers": [{"name": "root", "image": "example.com/wisp"}]}}`)
	require.ErrorContains(t, i.Call(t.Context(), http.MethodPost, corePath+"pods", unrestrictedPod, nil), "violates PodSecurity")
	i.formCluster(i.applyManifests("install"))
	require.Regexp(t, `edge1 +\S+ +serving`, i.runWisp("cluster status"))

	tokenPath, robotDirectory := filepath.Join(t.TempDir(), "token"), t.TempDir()
	require.NoError(t, os.WriteFile(tokenPath, []byte(i.runWisp("token create --site depot")), 0o600))
	robotFlags := " --data-dir " + robotDirectory + " --token-file " + tokenPath + " --registry https://" + podAddresses["wisp-edge1-0"] + ":7443"
	startProcess(t, strings.Fields(i.executable+" agent --follow app:stable"+robotFlags)...)
	i.pushRelease("1")
	testenv.WaitUntil(t, func() bool { return strings.Contains(i.runWisp("fleet status --site depot"), "up to date") })
	exportDirectory := filepath.Join(t.TempDir(), "export")
	i.runWisp("export app:stable " + exportDirectory + robotFlags)
	require.Equal(t, "1", runProgram(t, exportDirectory, "cat", "release"))

	i.createObject(corePath+"secrets", `{"metadata": {"name": "backup-token"}, "stringData": {"token": %q}}`, i.runWisp("token create --scope admin"))
	job := batchv1.Job{Spec: getObject[batchv1.CronJob](i.controlPlane, batchPath+"cronjobs/wisp-backup").Spec.JobTemplate.Spec}
	job.Name = "backup"
	require.NoError(t, i.Call(t.Context(), http.MethodPost, batchPath+"jobs", job, nil))
	testenv.WaitUntil(t, func() bool {
		return getObject[batchv1.Job](i.controlPlane, batchPath+"jobs/backup").Status.Succeeded == 1
	})
	i.runWisp("backup verify " + i.getClaimDirectory("backup") + "/wisp")

	// A new installation with the same Secrets and with empty volumes must wait again.
	runProgram(t, "", "helm", "uninstall", "wisp")
	testenv.WaitUntil(t, func() bool { // A node that still runs would give its metadata to the new ones.
		containerIDs, err := i.newRuncCommand("list", "--quiet").Output()
		return err == nil && len(containerIDs) == 0
	})
	require.NoError(t, os.Rename(i.getClaimDirectory(""), filepath.Join(t.TempDir(), "claims")))
	i.applyManifests("install")
	i.waitForEmptyNodes()
}

func TestChartRestartsOneNodeAtATime(t *testing.T) {
	i := installChart(t)
	if i == nil {
		return
	}
	i.formCluster(i.applyManifests("install"))
	i.pushRelease("1")

	i.runWisp("keys rotate --cluster-dir @")
	i.applyManifests("upgrade")
	require.Equal(t, []string{"wisp-a-0 with 3 ready", "wisp-b-0 with 3 ready", "wisp-c-0 with 3 ready", "wisp-edge1-0 with 3 ready"}, i.takeStops())
	i.runWisp("cluster status")
	i.runWisp("keys retire --cluster-dir @") // It refuses unless every node runs with the new keys.
}

func TestChartWaitsForTheReplicasOfAReplacedNode(t *testing.T) {
	i := installChart(t)
	if i == nil {
		return
	}
	i.formCluster(i.applyManifests("install"))
	i.pushRelease("1")

	// The new volume's directory for replicas belongs to root at first, so the node votes but stores no pack.
	i.runWisp("cluster replace a --cluster-dir @")
	volume := i.getClaimDirectory("data-wisp-a-0")
	runProgram(t, "", "sh", "-c", `mv "$0" "$0.deleted" && mkdir -p "$0/data/packs/replicas" && chown 65532 "$0/data" "$0/data/packs"`, volume)
	var upgrade sync.WaitGroup
	t.Cleanup(upgrade.Wait)
	upgrade.Go(func() { i.applyManifests("upgrade") })
	testenv.WaitUntil(t, func() bool { return i.countReadyPods() == 3 })
	testenv.WaitUntil(t, func() bool {
		output, err := i.checkNode("wisp-a-0")
		return err != nil && strings.Contains(output, "packs are under-replicated") && !strings.Contains(output, "has state")
	})
	assert.Equal(t, []string{"wisp-a-0 with 3 ready"}, i.takeStops())
	assert.Equal(t, 3, i.countReadyPods())
	assert.ErrorContains(t, i.evictPod("wisp-b-0"), "disruption budget")

	runProgram(t, volume, "chown", "65532", "data/packs/replicas")
	upgrade.Wait()
	i.runWisp("cluster status")
	testenv.WaitUntil(t, func() bool { return i.evictPod("wisp-b-0") == nil })
}

func TestChartMovesANode(t *testing.T) {
	i := installChart(t)
	if i == nil {
		return
	}
	i.formCluster(i.applyManifests("install"))
	i.pushRelease("1")

	i.runWisp("cluster add d --zone east --cluster-dir @")
	// A node that is absent fails the startup probe of the others, although they have a quorum.
	output, err := i.checkNode("wisp-b-0")
	require.Error(t, err)
	require.Contains(t, output, "d has state unreachable")
	i.applyManifests("upgrade")
	require.Empty(t, i.takeStops())
	i.runWisp("cluster status")

	i.runWisp("cluster drain a")
	i.runWisp("cluster remove a")
	require.NoError(t, os.RemoveAll(filepath.Join(i.clusterDirectory, "a")))
	i.runWisp("registry write-manifests --cluster-dir @")
	i.applyManifests("upgrade")
	testenv.WaitUntil(t, func() bool { return i.countReadyPods() == 4 })
	require.Equal(t, []string{"wisp-a-0 with 4 ready"}, i.takeStops())
	i.runWisp("cluster status")
}
