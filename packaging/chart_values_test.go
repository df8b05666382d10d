package packaging_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestChartRefusesValuesThatItWouldMisread(t *testing.T) {
	t.Parallel()
	requireChart(t)
	directory := t.TempDir()
	runProgram(t, directory, append([]string{testenv.BuildWisp(t)}, strings.Fields("registry init --output-dir . --kubernetes wisp --host registry.example.com --node a")...)...)
	renderChart := func(setting string) (string, error) {
		values := "image.repository=example.com/wisp," + setting
		output, err := exec.CommandContext(t.Context(), "helm", "template", "chart", "--values", directory+"/kubernetes-values.yaml", "--set", values).CombinedOutput()
		return string(output), err
	}
	manifests, err := renderChart("backup.location=s3://bucket/wisp,backup.tokenSecret=admin")
	require.NoError(t, err, manifests)
	require.Contains(t, manifests, "activeDeadlineSeconds: 82800")
	require.Contains(t, manifests, `{"name":"TMPDIR","value":"/var/lib/wisp"}`)

	for _, setting := range []string{
		"backups.location=s3://bucket/wisp", "image.tag=20270110", "image.pullSecrets[0].name=credentials", "defaults.storage.storageClassName=fast",
		"nodes.a.service.prot=443", "defaults.nodeSelector.registry=true",
	} {
		output, err := renderChart(setting)
		require.Error(t, err, setting)
		require.Contains(t, output, "schema", setting)
	}
}
