package rootfs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
)

// WritePodmanArguments writes the final arguments of a "podman run" that applies the config of image, which is
// mounted on directory. Each argument ends with a NUL byte, so no shell interprets the image's text.
func (m *Manager) WritePodmanArguments(ctx context.Context, image store.Image, directory, outputPath string) error {
	loaded, err := manifest.Load(ctx, m.store, image.Manifest)
	if err != nil {
		return err
	}
	config, err := parseImageConfig(loaded.Config)
	if err != nil {
		return err
	}
	if directory, err = filepath.Abs(directory); err != nil {
		return err
	}
	arguments, err := buildPodmanArguments(config, directory)
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	// podman does not create a --workdir. This fails below an absolute symlink, where podman checks the path itself.
	_ = root.MkdirAll(path.Join(".", config.WorkingDir), 0o755)
	return os.WriteFile(outputPath, []byte(strings.Join(arguments, "\x00")+"\x00"), 0o600)
}

func buildPodmanArguments(config imageConfig, directory string) ([]string, error) {
	environment, err := mergeEnvironment(config.Env) // podman would copy a variable without a value from the host.
	if err != nil {
		return nil, err
	}
	arguments := []string{"--workdir=" + path.Join("/", config.WorkingDir), fmt.Sprintf("--stop-signal=%d", config.stopSignal)}
	if config.User != "" {
		arguments = append(arguments, "--user="+config.User)
	}
	for _, variable := range environment {
		arguments = append(arguments, "--env="+variable)
	}
	for _, name := range slices.Sorted(maps.Keys(config.Labels)) {
		arguments = append(arguments, "--label="+name+"="+config.Labels[name])
	}
	arguments = slices.Concat(arguments, []string{"--rootfs", directory}, buildArguments(config, RunOptions{}))
	if slices.ContainsFunc(arguments, func(argument string) bool { return strings.Contains(argument, "\x00") }) {
		return nil, errors.New("the image config contains a NUL byte")
	}
	return arguments, nil
}
