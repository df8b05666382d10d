package mutation

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

func (m Mutation) buildBinary(ctx context.Context, temporaryDirectory, executable string) error {
	overlayPath, err := m.writeOverlay(".", temporaryDirectory)
	if err != nil {
		return err
	}
	build := exec.CommandContext(ctx, "go", "build", "-overlay", overlayPath, "-ldflags=-s", "-o", executable, "./cmd/wisp")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build wisp: %w\n%s", err, output)
	}
	return nil
}

// writeOverlay writes the modified files of m.directory to outputDirectory, and returns the argument of -overlay.
func (m Mutation) writeOverlay(moduleDirectory, outputDirectory string) (string, error) {
	paths, err := filepath.Glob(filepath.Join(moduleDirectory, m.directory, "*.go"))
	if err != nil {
		return "", err
	}
	pattern, replacements := regexp.MustCompile(m.pattern), map[string]string{}
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if pattern.Match(source) && !strings.HasSuffix(path, "_test.go") {
			replacements[path] = filepath.Join(outputDirectory, filepath.Base(path))
			err = os.WriteFile(replacements[path], pattern.ReplaceAll(source, []byte(m.replacement)), 0o644)
		}
		if err != nil {
			return "", err
		}
	}
	if len(replacements) == 0 {
		return "", fmt.Errorf("no file in %s matches %s, the pattern of guard %s", m.directory, m.pattern, m.Guard)
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o644)
}
