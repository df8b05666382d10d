package rootfs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// maxPodmanLineLength is below the limit of podman's parser of --env-file and --label-file.
const maxPodmanLineLength = 60_000

// podmanLinePattern matches the NAME=VALUE pairs that podman reads from a file unchanged.
var podmanLinePattern = regexp.MustCompile(`^[^\s#=\x00]+=[^\r\n\x00]*$`)

// WritePodmanArguments writes the final arguments of a "podman run" that applies the config of image, which is
// mounted on directory. Each argument ends with a NUL byte, so no shell interprets the image's text. Variables and
// labels go to two files beside outputPath, because podman lets the user's --env and --label override only those.
func (m *Manager) WritePodmanArguments(ctx context.Context, image store.Image, directory, outputPath string) error {
	config, err := m.loadImageConfig(ctx, image)
	if err != nil {
		return err
	}
	if directory, err = filepath.Abs(directory); err != nil {
		return err
	}

	var labels []string
	for _, name := range slices.Sorted(maps.Keys(config.Labels)) {
		labels = append(labels, name+"="+config.Labels[name])
	}
	environmentFlags, environmentErr := writePodmanPairs("env", MergeEnvironment(config.Env), outputPath)
	labelFlags, labelErr := writePodmanPairs("label", labels, outputPath)
	if err := errors.Join(environmentErr, labelErr, createWorkingDirectory(directory, config)); err != nil {
		return err
	}

	arguments := slices.Concat(buildPodmanFlags(config), environmentFlags, labelFlags, []string{"--rootfs", directory}, buildArguments(config, RunOptions{}))
	if slices.ContainsFunc(arguments, func(argument string) bool { return strings.Contains(argument, "\x00") }) {
		return errors.New("the image config contains a NUL byte")
	}
	return os.WriteFile(outputPath, []byte(strings.Join(arguments, "\x00")+"\x00"), 0o600)
}

// writePodmanPairs returns the flags that set pairs: a file for those that fit one, and flagName for the others.
func writePodmanPairs(flagName string, pairs []string, outputPath string) (flags []string, err error) {
	var lines strings.Builder
	for _, pair := range pairs {
		if len(pair) <= maxPodmanLineLength && podmanLinePattern.MatchString(pair) {
			lines.WriteString(pair + "\n")
		} else {
			name, _, _ := strings.Cut(pair, "=")
			slog.Warn("only a podman flag just before --rootfs overrides this value of the image", flagName, name)
			flags = append(flags, "--"+flagName+"="+pair)
		}
	}
	if lines.Len() == 0 {
		return flags, nil
	}

	filePath, err := filepath.Abs(outputPath + "." + flagName)
	if err != nil {
		return nil, err
	}
	return append(flags, "--"+flagName+"-file="+filePath), os.WriteFile(filePath, []byte(lines.String()), 0o600)
}

// createWorkingDirectory does what podman omits for a --workdir.
func createWorkingDirectory(mountPoint string, config imageConfig) error {
	root, err := os.OpenRoot(mountPoint)
	if err != nil {
		return err
	}
	_ = root.MkdirAll(path.Join(".", config.WorkingDir), 0o755) // It fails below an absolute symlink, where podman checks the path itself.
	return root.Close()
}

// buildPodmanFlags omits default values, so that the user's own flags take effect.
func buildPodmanFlags(config imageConfig) (flags []string) {
	addFlag := func(isSet bool, name string, value any) {
		if isSet {
			flags = append(flags, fmt.Sprintf("--%s=%v", name, value))
		}
	}
	addFlag(config.WorkingDir != "", "workdir", path.Join("/", config.WorkingDir))
	addFlag(config.StopSignal != "", "stop-signal", int(config.stopSignal))
	addFlag(config.User != "", "user", config.User)

	check := config.Healthcheck
	if len(check.Test) < 2 || check.Test[0] == "NONE" {
		return flags
	}
	addFlag(true, "health-cmd", formatHealthCommand(check.Test))
	addFlag(check.Interval > 0, "health-interval", check.Interval)
	addFlag(check.Timeout > 0, "health-timeout", max(check.Timeout, time.Second)) // podman refuses less.
	addFlag(check.StartPeriod > 0, "health-start-period", check.StartPeriod)
	addFlag(check.Retries > 0, "health-retries", check.Retries)
	return flags
}

// formatHealthCommand works around podman 4.3, which misreads an array that starts with "CMD" and gives a single word to a shell.
func formatHealthCommand(test []string) string {
	if test[0] == "CMD" && len(test) == 2 {
		return strings.Join(test, " ")
	}
	if test[0] == "CMD" {
		test = test[1:]
	}
	encoded, _ := json.Marshal(test) // Strings are always encodable.
	return string(encoded)
}
