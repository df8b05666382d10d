package packaging_test

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	"sigs.k8s.io/yaml"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// requireChart requires helm. It also opens the chart's directories, so that the go command runs the test again after a change to them.
func requireChart(t *testing.T) {
	testenv.RequireProgram(t, "helm")
	for _, directory := range []string{"chart", "chart/templates"} {
		_, err := os.ReadDir(directory)
		require.NoError(t, err)
	}
}

// decodeObjects returns the documents of one kind by their names.
func decodeObjects[Object any](t *testing.T, documents, kind string) map[string]Object {
	objects := map[string]Object{}
	for document := range strings.SplitSeq(documents, "---\n") {
		var header struct {
			Kind     string
			Metadata struct{ Name string }
		}
		if yaml.Unmarshal([]byte(document), &header) == nil && header.Kind == kind {
			var object Object
			require.NoError(t, yaml.UnmarshalStrict([]byte(document), &object))
			objects[header.Metadata.Name] = object
		}
	}
	return objects
}

func TestChartGivesEachNodeItsOwnKeysZoneAndService(t *testing.T) {
	t.Parallel()
	requireChart(t)
	directory := t.TempDir()
	runProgram(t, directory, append([]string{testenv.BuildWisp(t)}, strings.Fields("registry init --output-dir . --kubernetes wisp --host registry.example.com "+
		"--node a --node b --node no --node edge1 --role edge1=edge --zone a=east --zone b=west --zone no=1 --zone edge1=east")...)...)
	arguments := []string{"chart", "--values", directory + "/kubernetes-values.yaml", "--set", "image.repository=example.com/wisp,monitoring.tokenSecret=status," +
		"backup.location=s3://bucket/wisp,backup.tokenSecret=admin,backup.environmentSecret=s3,nodes.b.service.udp=false," +
		"defaults.podAnnotations.restart=1,defaults.podAnnotations.owner=fleet,defaults.service.annotations.internal=true"}
	runProgram(t, "", append([]string{"helm", "lint", "--strict"}, arguments...)...)
	rendered := runProgram(t, "", append([]string{"helm", "template"}, arguments...)...)
	require.NotContains(t, rendered, "PRIVATE KEY")

	secrets := decodeObjects[corev1.Secret](t, runProgram(t, directory, "cat", "kubernetes-secrets.yaml"), "Secret")
	statefulSets, services := decodeObjects[appsv1.StatefulSet](t, rendered, "StatefulSet"), decodeObjects[corev1.Service](t, rendered, "Service")
	require.Len(t, secrets, 4)
	// decodeObjects would convert other types to strings, but the API server does not.
	require.Contains(t, rendered, `annotations: {"owner":"fleet","restart":"1"}`)
	require.Contains(t, rendered, `annotations: {"internal":"true"}`)
	for name, expected := range map[string]struct {
		zone      string
		protocols []corev1.Protocol
	}{"a": {"east", []corev1.Protocol{"TCP", "UDP"}}, "b": {"west", []corev1.Protocol{"TCP"}}, "no": {"1", []corev1.Protocol{"TCP", "UDP"}}, "edge1": {"east", []corev1.Protocol{"TCP", "UDP"}}} {
		statefulSet, service := statefulSets["wisp-"+name].Spec, services["wisp-"+name].Spec
		require.Equal(t, appsv1.ParallelPodManagement, statefulSet.PodManagementPolicy)
		require.Equal(t, map[string]string{"topology.kubernetes.io/zone": expected.zone}, statefulSet.Template.Spec.NodeSelector)
		require.Equal(t, statefulSet.Selector.MatchLabels, service.Selector)
		require.Equal(t, corev1.ServiceExternalTrafficPolicyLocal, service.ExternalTrafficPolicy)
		require.True(t, service.PublishNotReadyAddresses)
		require.Subset(t, statefulSet.Template.Labels, services[statefulSet.ServiceName].Spec.Selector)
		require.True(t, services[statefulSet.ServiceName].Spec.PublishNotReadyAddresses)
		var protocols []corev1.Protocol
		for _, port := range service.Ports {
			protocols = append(protocols, port.Protocol)
		}
		require.Equal(t, expected.protocols, protocols, name)

		mountedFiles, expectedFiles := map[string][]byte{}, map[string][]byte{}
		for _, volume := range statefulSet.Template.Spec.Volumes {
			if volume.Secret != nil {
				maps.Copy(mountedFiles, secrets[volume.Secret.SecretName].Data)
			}
		}
		for fileName := range strings.FieldsSeq(runProgram(t, directory, "ls", "--ignore", "first-start-permit", name)) {
			expectedFiles[fileName] = []byte(runProgram(t, directory, "cat", filepath.Join(name, fileName)))
		}
		require.Equal(t, expectedFiles, mountedFiles)
	}
	budgets := decodeObjects[policyv1.PodDisruptionBudget](t, rendered, "PodDisruptionBudget")
	require.Equal(t, []string{"wisp-core"}, slices.Collect(maps.Keys(budgets)))
	require.Equal(t, 2, budgets["wisp-core"].Spec.MinAvailable.IntValue())

	var expectedRules any
	require.NoError(t, yaml.Unmarshal([]byte(runProgram(t, "root", "cat", "usr/share/wisp/prometheus-rules.yml")), &expectedRules))
	require.Equal(t, expectedRules, decodeObjects[map[string]any](t, rendered, "PrometheusRule")["wisp"]["spec"])

	for setting, expectedMessage := range map[string]string{
		"name=":                     "wisp registry init --kubernetes",
		"image.repository=":         "image.repository is not set",
		"backup.location=/tmp/wisp": "invalid backup.location",
		"backup.tokenSecret=":       "backup.tokenSecret is not set",
		"nodes.x.service.port=443":  "nodes.x has no role",
	} {
		output, err := exec.CommandContext(t.Context(), "helm", slices.Concat([]string{"template"}, arguments, []string{"--set", setting})...).CombinedOutput()
		require.Error(t, err, setting)
		require.Contains(t, string(output), expectedMessage)
	}
}

func TestKubernetesCommandsRefuseInvalidInput(t *testing.T) {
	t.Parallel()
	executable, directory := testenv.BuildWisp(t), t.TempDir()
	runProgram(t, directory, executable, "registry", "init", "--output-dir", "copied", "--kubernetes", "wisp", "--host", "registry.example.com")
	require.NoError(t, os.CopyFS(filepath.Join(directory, "copied/old"), os.DirFS(filepath.Join(directory, "copied/a"))))
	for arguments, expectedMessage := range map[string]string{
		"init --output-dir new":                                                  "node kubernetes",
		"init --output-dir new --kubernetes wisp":                                "needs a --host",
		"init --output-dir new --kubernetes Wisp --host h":                       `invalid name "Wisp"`,
		"init --output-dir new --kubernetes wisp --host h --node a=127.0.0.1:80": "expected no address",
		"write-manifests --cluster-dir new":                                      "does not exist",
		"write-manifests --cluster-dir copied":                                   "expected node old=wisp-old-0.wisp:7443",
	} {
		command := exec.CommandContext(t.Context(), executable, strings.Fields("registry "+arguments)...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.Error(t, err, arguments)
		require.Contains(t, string(output), expectedMessage)
		require.NoDirExists(t, filepath.Join(directory, "new"))
	}
}
