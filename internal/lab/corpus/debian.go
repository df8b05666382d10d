package corpus

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// ignoreInstalledOption makes apt disregard the packages of this machine.
const ignoreInstalledOption = "-oDir::State::status=/dev/null"

// debianPackage is a downloaded .deb file with the totals of its regular files.
type debianPackage struct {
	name      string
	path      string
	size      int64
	fileCount int
}

func runProgram(ctx context.Context, directory string, arguments ...string) (string, error) {
	var standardError bytes.Buffer
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Stderr = directory, &standardError
	command.Env = append(os.Environ(), "CGO_ENABLED=0", "LC_ALL=C")
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("run %s: %w\n%s", arguments[0], err, &standardError)
	}
	return string(output), nil
}

// runInParallel calls run for each index below count, on all cores.
func runInParallel(count int, run func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}

// selectColumn returns field number index of each line of text that starts with prefix.
func selectColumn(text, prefix string, index int) []string {
	var values []string
	for line := range strings.Lines(text) {
		if fields := strings.Fields(line); strings.HasPrefix(line, prefix) && index < len(fields) {
			values = append(values, fields[index])
		}
	}
	return values
}

// resolveClosure returns the sorted names of the packages that installing roots on an empty system needs.
func resolveClosure(ctx context.Context, roots []string) ([]string, error) {
	output, err := runProgram(ctx, "", slices.Concat(
		[]string{"apt-get", "--simulate", ignoreInstalledOption, "install", "--no-install-recommends"}, roots)...)
	return slices.Sorted(slices.Values(selectColumn(output, "Inst ", 1))), err
}

// findOlderVersions maps each of names that the archive offers in several versions to "name=oldest version".
func findOlderVersions(ctx context.Context, names []string) (map[string]string, error) {
	output, err := runProgram(ctx, "", append([]string{"apt-cache", "madison"}, names...)...)
	newest, older := map[string]string{}, map[string]string{}
	versions := selectColumn(output, "", 2)
	for index, name := range selectColumn(output, "", 0) {
		if newest[name] == "" {
			newest[name] = versions[index]
		} else if newest[name] != versions[index] {
			older[name] = name + "=" + versions[index]
		}
	}
	return older, err
}

// downloadPackages fetches the packages that are not yet in directory and returns all, sorted by name.
func downloadPackages(ctx context.Context, directory string, specifications ...string) ([]debianPackage, error) {
	// apt-get omits files that exist in its working directory, so the names are listed from elsewhere.
	listing, err := runProgram(ctx, "/", append([]string{"apt-get", ignoreInstalledOption, "download", "--print-uris"}, specifications...)...)
	if err != nil {
		return nil, err
	}
	if _, err := runProgram(ctx, directory, append([]string{"apt-get", ignoreInstalledOption, "download", "-qq"}, specifications...)...); err != nil {
		return nil, err
	}
	fileNames := slices.Sorted(slices.Values(selectColumn(listing, "'", 1)))
	packages := make([]debianPackage, len(fileNames))
	return packages, runInParallel(len(packages), func(index int) error {
		current := &packages[index]
		current.name, _, _ = strings.Cut(fileNames[index], "_")
		current.path = filepath.Join(directory, fileNames[index])
		return current.visitFiles(ctx, func(header *tar.Header, _ io.Reader) error {
			if header.Typeflag == tar.TypeReg {
				current.size += header.Size
				current.fileCount++
			}
			return nil
		})
	})
}

func (p debianPackage) visitFiles(ctx context.Context, visit func(*tar.Header, io.Reader) error) error {
	input, output := io.Pipe()
	defer input.Close()
	command := exec.CommandContext(ctx, "dpkg-deb", "--fsys-tarfile", p.path)
	command.Stdout = output
	go func() { output.CloseWithError(command.Run()) }()
	for archive := tar.NewReader(input); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = visit(header, archive)
		}
		if err != nil {
			return fmt.Errorf("read %s: %w", p.path, err)
		}
	}
}

// selectPackages drops packages, never a required one, while that brings the totals closer to the targets.
func selectPackages(packages []debianPackage, required []string, targetSize int64, targetFileCount int) []debianPackage {
	var total debianPackage
	for _, candidate := range packages {
		total.size += candidate.size
		total.fileCount += candidate.fileCount
	}
	measureErrorWithout := func(dropped debianPackage) float64 {
		return math.Hypot(float64(total.size-dropped.size)/float64(targetSize)-1, float64(total.fileCount-dropped.fileCount)/float64(targetFileCount)-1)
	}
	packages = slices.Clone(packages)
	for {
		var best debianPackage
		for _, candidate := range packages {
			if measureErrorWithout(candidate) < measureErrorWithout(best) && !slices.Contains(required, candidate.name) {
				best = candidate
			}
		}
		if best.name == "" {
			return packages
		}
		total.size, total.fileCount = total.size-best.size, total.fileCount-best.fileCount
		packages = slices.DeleteFunc(packages, func(candidate debianPackage) bool { return candidate == best })
	}
}
