package demo

import (
	"archive/tar"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/gzip"

	"github.com/wisp-registry/wisp/internal/object"
)

const configFileCount = 200

// writeBuild writes a root filesystem with configuration files and a copy of executable, the only real
// software that every machine is known to have. Builds differ in one setting and in three parts of the program.
func writeBuild(directory, executable string, buildNumber int) error {
	program, err := os.ReadFile(executable)
	if err != nil {
		return err
	}
	for quarter := 1; quarter < 4; quarter++ {
		insertion := slices.Repeat([]byte("new code"), 16*(buildNumber-1))
		program = slices.Insert(program, len(program)/4*quarter, insertion...)
	}
	files := map[string][]byte{"navigation": program, "robot.yaml": fmt.Appendf(nil, "max_speed: 1.%d\n", buildNumber)}
	files["health-check"] = []byte("true\n")
	if buildNumber == badBuildNumber {
		files["health-check"] = []byte(failingCheck)
	}
	for index := range configFileCount {
		files[fmt.Sprintf("sensor-%03d.yaml", index)] = fmt.Appendf(nil, "id: %d\nrate_hz: 30\n", index)
	}
	err = os.MkdirAll(directory, 0o755)
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, name), content, 0o644))
	}
	return err
}

// measureLayerSize returns the size of directory as one gzip layer.
func measureLayerSize(directory string) (int64, error) {
	counter := object.NewHasher()
	compressor := gzip.NewWriter(counter)
	archive := tar.NewWriter(compressor)
	err := errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), compressor.Close())
	return counter.Info().Size, err
}
