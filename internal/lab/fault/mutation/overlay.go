package mutation

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/wisp-registry/wisp/internal/lab/buildoverlay"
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
	pattern, replacements, hasMatch := regexp.MustCompile(m.pattern), map[string]string{}, false
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		modified := strings.NewReplacer(m.substitutions...).Replace(pattern.ReplaceAllString(string(source), m.replacement))
		if modified != string(source) && !strings.HasSuffix(path, "_test.go") {
			replacements[path], hasMatch = modified, hasMatch || pattern.Match(source)
		}
	}
	if !hasMatch {
		return "", fmt.Errorf("no file in %s matches %s, the pattern of guard %s", m.directory, m.pattern, m.Guard)
	}
	return buildoverlay.WriteFiles(outputDirectory, replacements)
}
