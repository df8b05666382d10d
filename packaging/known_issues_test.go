package packaging_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestKnownIssueChartAcceptsAMisspelledKey(t *testing.T) {
	t.Parallel()
	requireChart(t)
	directory := t.TempDir()
	runProgram(t, directory, append([]string{testenv.BuildWisp(t)}, strings.Fields("registry init --output-dir . --kubernetes wisp --host registry.example.com --node a")...)...)
	renderChart := func(setting string) error {
		values := "image.repository=example.com/wisp," + setting
		return exec.CommandContext(t.Context(), "helm", "template", "chart", "--values", directory+"/kubernetes-values.yaml", "--set", values).Run()
	}
	require.NoError(t, renderChart("backup.location=s3://bucket/wisp,backup.tokenSecret=admin"))
	testenv.ExpectFailure(t, renderChart("backups.location=s3://bucket/wisp,backups.tokenSecret=admin") != nil, "helm renders the chart without a backup")
}
