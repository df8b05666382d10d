package packaging_test

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/semver"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func runProgram(t *testing.T, directory string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%v: %s", arguments, output)
	return string(output)
}

func TestInstalledPackageRunsTheDemo(t *testing.T) {
	testenv.RequireRoot(t)
	for _, program := range []string{"dpkg", "helm", "openssl", "skopeo", "systemd-analyze", "umoci"} {
		testenv.RequireProgram(t, program)
	}
	t.Setenv("VERSION", "1.2.3")
	outputDirectory, root := t.TempDir(), t.TempDir()
	runProgram(t, "", "./build.sh", outputDirectory)
	for architecture, expectedMachine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
		binary, err := elf.Open(filepath.Join(outputDirectory, "wisp-linux-"+architecture))
		require.NoError(t, err)
		require.Equal(t, expectedMachine, binary.Machine)
		require.Nil(t, binary.Section(".interp"), "the binary must be static")
		require.NoError(t, binary.Close())
		require.Equal(t, architecture+"\n", runProgram(t, outputDirectory, "dpkg-deb", "--field", "wisp_1.2.3_"+architecture+".deb", "Architecture"))

		image := unpackImage(t, filepath.Join(outputDirectory, "wisp-image-1.2.3.tar"), architecture)
		runProgram(t, image, "cmp", "rootfs/usr/bin/wisp", filepath.Join(outputDirectory, "wisp-linux-"+architecture))
		require.Contains(t, runProgram(t, image, "openssl", "storeutl", "-noout", "-text", "-certs", "rootfs/etc/ssl/certs/ca-certificates.crt"), "Amazon Root CA 1")
	}
	rendered := runProgram(t, outputDirectory, "helm", "template", "wisp-chart-1.2.3.tgz", "--set",
		"name=wisp,image.repository=example.com/wisp,nodes.a.role=core,nodes.a.secretName=a,monitoring.tokenSecret=status")
	require.Contains(t, rendered, "example.com/wisp:1.2.3")
	require.Contains(t, rendered, "WispQuorumLost")

	runProgram(t, root, "sh", "-c", "mkdir -p etc var/lib/dpkg && touch etc/passwd etc/group")
	runProgram(t, outputDirectory, "dpkg", "--root", root, "--log", os.DevNull, "--force-depends", "--force-script-chrootless", "--install", "wisp_1.2.3_"+runtime.GOARCH+".deb")
	require.Contains(t, runProgram(t, root, "cat", "etc/passwd"), "wisp-registry")
	require.Contains(t, runProgram(t, root, "cat", "usr/share/bash-completion/completions/wisp"), "__start_wisp")
	// The units are checked with this machine's systemd targets, so they must name the binary by its path here.
	require.Empty(t, runProgram(t, root, "sh", "-c", `sed -i "s|=/usr/bin|=$PWD/usr/bin|" lib/systemd/system/*.service && systemd-analyze verify --recursive-errors=no lib/systemd/system/*.service`))

	t.Setenv("WISP_CONFIG_FILE", filepath.Join(root, "etc/wisp/wisp.toml"))
	require.Contains(t, runProgram(t, root, "usr/bin/wisp", "--version"), "1.2.3")
	require.Regexp(t, `update +[0-9.]+ kB +[0-9.]+ MB`, runProgram(t, root, "usr/bin/wisp", "demo"))
}

// Every robot has edited its conffile. If the package's copy changes too, dpkg prompts, and an unattended upgrade fails.
func TestConffileEqualsThatOfRelease1(t *testing.T) {
	require.Contains(t, runProgram(t, "root", "sha256sum", "etc/wisp/wisp.toml"), "8dd2f69a123cbf8c5b8185016ce264cac19016192299047805113cbac1d6ad0a")
}

func TestRobotBuildOmitsTheRegistry(t *testing.T) {
	packages := runProgram(t, "..", "go", "list", "-tags", "robot", "-deps", "./cmd/wisp")
	require.Contains(t, packages, "internal/agent")
	require.NotContains(t, packages, "internal/registry")
	require.NotContains(t, packages, "go.etcd.io/etcd")
	require.NotRegexp(t, `go-oidc|go-jose|x/oauth2`, packages)
}

// apt does not replace a package by another of the same version. CHANGELOG.md has a heading for each published release.
func TestVersionIsNewAndDocumented(t *testing.T) {
	version := strings.TrimSpace(runProgram(t, "", "cat", "VERSION"))
	changelog := runProgram(t, "..", "cat", "CHANGELOG.md")
	var releaseNumbers []string
	for _, heading := range regexp.MustCompile(`(?m)^## Release (\d+)$`).FindAllStringSubmatch(changelog, -1) {
		releaseNumbers = append(releaseNumbers, heading[1])
	}
	require.NotEmpty(t, releaseNumbers)
	require.Positive(t, semver.Compare(semver.MajorMinor("v"+version), "v0."+releaseNumbers[0]), "release N has version 0.N.0")

	fileNames := runProgram(t, "..", "grep", "--recursive", "--only-matching", "--extended-regexp", `wisp(_|:|-image-|-chart-)[0-9]+\.[0-9]+\.[0-9]+`, "README.md", "docs")
	for fileName := range strings.Lines(fileNames) {
		require.Contains(t, fileName, version)
	}
}
