package localcluster_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/testenv"
)

func TestRelease2AcceptsTheKeysThatAreSetBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	require.NoError(t, err)
	steps := regexp.MustCompile(`(?s)Before you start:.*?Afterwards:`).Find(changelog)
	settings := regexp.MustCompile("`([a-z_]+) = ").FindAllStringSubmatch(string(steps), -1)
	require.NotEmpty(t, settings)

	help, err := exec.CommandContext(t.Context(), testenv.BuildRelease2(t), "agent", "--help").Output()
	require.NoError(t, err)
	for _, setting := range settings {
		require.Contains(t, string(help), " --"+strings.ReplaceAll(setting[1], "_", "-")+" ")
	}
}
