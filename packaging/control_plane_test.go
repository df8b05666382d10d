package packaging_test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/registry/kubernetes"
)

const (
	// bridgeAddress is in the test's own network namespace.
	bridgeAddress = "10.46.0.1"
	apiServerPort = "6443"
	namespaceName = "registry"
	corePath      = "/api/v1/namespaces/{namespace}/"
	batchPath     = "/apis/batch/v1/namespaces/{namespace}/"
)

var bridgeCommands = []string{"link add pods address 02:00:00:00:00:01 type bridge", "address add " + bridgeAddress + "/24 dev pods", "link set pods up"}

// controlPlane is a real etcd, API server and controller manager, with one namespace at the Pod Security level "restricted".
type controlPlane struct {
	*kubernetes.Client
	t      *testing.T
	caPath string
}

// startProcess runs a program until the end of the test, and prints the end of its output if the test has failed.
func startProcess(t *testing.T, arguments ...string) {
	t.Helper()
	output, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = output, output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // The test's context has killed it.
		printLogOfFailure(t, arguments[0], output)
	})
}

func printLogOfFailure(t *testing.T, name string, output *os.File) {
	defer output.Close()
	if content, err := os.ReadFile(output.Name()); err == nil && t.Failed() {
		t.Logf("%s:\n%s", name, content[max(0, len(content)-2000):])
	}
}

// startControlPlane needs the network of bridgeCommands. It points helm at the API server.
func startControlPlane(t *testing.T) *controlPlane {
	directory, token := t.TempDir(), rand.Text()
	endpoint := "https://" + bridgeAddress + ":" + apiServerPort
	runProgram(t, directory, "openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-keyout", "key.pem", "-out", "ca.crt",
		"-subj", "/CN=kubernetes", "-addext", "subjectAltName=IP:"+bridgeAddress)
	for name, content := range map[string]string{
		"token": token, "namespace": namespaceName, "tokens.csv": token + ",admin,admin,system:masters\n",
		"kubeconfig": fmt.Sprintf(`{apiVersion: v1, kind: Config, current-context: test, users: [{name: admin, user: {token: %q}}],
  clusters: [{name: test, cluster: {server: %q, certificate-authority: ca.crt}}],
  contexts: [{name: test, context: {cluster: test, user: admin, namespace: %s}}]}`, token, endpoint, namespaceName),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	expandFields := func(text string) []string { return strings.Fields(strings.ReplaceAll(text, "@", directory)) }
	startProcess(t, expandFields("etcd --data-dir @/etcd --listen-client-urls http://127.0.0.1:2379 --advertise-client-urls http://127.0.0.1:2379 "+
		"--listen-peer-urls http://127.0.0.1:2380 --unsafe-no-fsync")...)
	startProcess(t, expandFields("kube-apiserver --etcd-servers http://127.0.0.1:2379 --bind-address "+bridgeAddress+" --secure-port "+apiServerPort+
		" --tls-cert-file @/ca.crt --tls-private-key-file @/key.pem --token-auth-file @/tokens.csv --authorization-mode RBAC --service-cluster-ip-range 10.47.0.0/24"+
		" --service-account-issuer "+endpoint+" --service-account-key-file @/key.pem --service-account-signing-key-file @/key.pem")...)
	client, err := kubernetes.NewClient(endpoint, directory)
	require.NoError(t, err)
	testenv.WaitUntil(t, func() bool { return client.Call(t.Context(), http.MethodGet, "/readyz", nil, nil) == nil })
	startProcess(t, expandFields("kube-controller-manager --kubeconfig @/kubeconfig --secure-port 0 --leader-elect=false --flex-volume-plugin-dir @/plugins "+
		"--controllers statefulset,disruption,job,serviceaccount,garbagecollector")...)
	t.Setenv("KUBECONFIG", filepath.Join(directory, "kubeconfig"))

	plane := &controlPlane{Client: client, t: t, caPath: filepath.Join(directory, "ca.crt")}
	plane.createObject("/api/v1/namespaces", `{"metadata": {"name": %q, "labels": {"pod-security.kubernetes.io/enforce": "restricted"}}}`, namespaceName)
	// These stand in for the Prometheus Operator's definitions, and have no schema.
	for _, kind := range []string{"PodMonitor", "PrometheusRule"} {
		plane.createObject("/apis/apiextensions.k8s.io/v1/customresourcedefinitions", `{"metadata": {"name": "%[2]s.monitoring.coreos.com"},
			"spec": {"group": "monitoring.coreos.com", "scope": "Namespaced", "names": {"kind": %[1]q, "plural": %[2]q}, "versions": [
			{"name": "v1", "served": true, "storage": true, "schema": {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": true}}}]}}`,
			kind, strings.ToLower(kind)+"s")
	}
	testenv.WaitUntil(t, func() bool {
		return client.Call(t.Context(), http.MethodGet, corePath+"serviceaccounts/default", nil, nil) == nil
	})
	return plane
}

func (p *controlPlane) createObject(path, format string, arguments ...any) {
	p.t.Helper()
	require.NoError(p.t, p.Call(p.t.Context(), http.MethodPost, path, json.RawMessage(fmt.Sprintf(format, arguments...)), nil))
}

func getObject[Object any](p *controlPlane, path string) (object Object) {
	p.t.Helper()
	require.NoError(p.t, p.Call(p.t.Context(), http.MethodGet, path, nil, &object))
	return object
}
