// Package clock shifts the wall clock of one wisp process while it runs. Linux has one real-time clock for all
// namespaces, so the process must be built with BuildExecutable, whose time.Now adds an offset from a mapped file.
package clock

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/buildoverlay"
)

const (
	pathVariable = "WISP_LAB_CLOCK_FILE"
	// The file holds two int64 values: the offset in seconds, and 1 once a process has mapped it.
	fileSize = 16

	nowStatement = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	offsetSource = `package time

import (
	"syscall"
	"unsafe"
)

var labClock = func() *[2]int64 {
	path, _ := syscall.Getenv("` + pathVariable + `")
	descriptor, err := syscall.Open(path, syscall.O_RDWR|syscall.O_CLOEXEC, 0)
	if err != nil {
		return new([2]int64)
	}
	mapping, _ := syscall.Mmap(descriptor, 0, 16, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	values := (*[2]int64)(unsafe.Pointer(&mapping[0]))
	values[1] = 1
	return values
}()
`
)

// BuildExecutable builds packagePath, relative to the working directory, into outputPath.
func BuildExecutable(ctx context.Context, packagePath, outputPath string) error {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return fmt.Errorf("find the Go toolchain: %w", err)
	}
	timeDirectory := filepath.Join(strings.TrimSpace(string(root)), "src", "time")
	source, err := os.ReadFile(filepath.Join(timeDirectory, "time.go"))
	if err != nil {
		return err
	}
	before, after, found := strings.Cut(string(source), nowStatement)
	if !found {
		return fmt.Errorf("%s/time.go does not contain %q", timeDirectory, nowStatement)
	}

	overlayDirectory, err := os.MkdirTemp("", "wisp-clock-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(overlayDirectory)
	overlayPath, err := buildoverlay.WriteFiles(overlayDirectory, map[string]string{
		filepath.Join(timeDirectory, "time.go"):      before + nowStatement + "\tsec += labClock[0]\n" + after,
		filepath.Join(timeDirectory, "lab_clock.go"): offsetSource,
	})
	if err != nil {
		return err
	}

	build := exec.CommandContext(ctx, "go", "build", "-overlay", overlayPath, "-o", outputPath, packagePath)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w: %s", packagePath, err, output)
	}
	return nil
}

// Clock is the path of the file that holds a machine's offset.
type Clock string

// Create returns a clock without an offset.
func Create(path string) (Clock, error) {
	return Clock(path), os.WriteFile(path, make([]byte, fileSize), 0o600)
}

// FormatVariable returns the environment variable that makes a process use c.
func (c Clock) FormatVariable() string { return pathVariable + "=" + string(c) }

// SetOffset takes effect at once. It fails unless a process has used c.
func (c Clock) SetOffset(offset time.Duration) error {
	content, err := os.ReadFile(string(c))
	if err != nil {
		return err
	}
	if binary.NativeEndian.Uint64(content[8:]) == 0 {
		return errors.New("the clock of this wisp binary cannot be shifted: build it with wisp-lab build")
	}

	file, err := os.OpenFile(string(c), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, int64(offset/time.Second)), file.Close())
}
