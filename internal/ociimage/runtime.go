package ociimage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/containerd/platforms"

	"github.com/wisp-registry/wisp/internal/base/spool"
)

// Images in a container runtime are exported by its own client, which finds the runtime as it does for its user.

// storagePattern matches the optional "[DRIVER@ROOT+RUNROOT]" of a containers-storage reference.
var storagePattern = regexp.MustCompile(`^\[(?:([^@/\]]+)@)?([^+\]]+)(?:\+([^\]]+))?\]`)

// exportArchive returns the source of the archive that a command writes to its standard output.
func exportArchive(ctx context.Context, resolve resolver, arguments ...string) (*Source, error) {
	archive, err := spool.Create(func(output io.Writer) error { return runClient(ctx, output, arguments...) })
	if err != nil {
		return nil, err
	}
	defer archive.Close()
	return openArchiveSource(ctx, fmt.Sprint("/proc/self/fd/", archive.Fd()), resolve)
}

// exportDockerImage gives a name without a tag the meaning that it has for "docker run", because "docker save" would
// export all tags of that repository.
func exportDockerImage(ctx context.Context, name string) (*Source, error) {
	if !strings.Contains(path.Base(name), ":") {
		id, err := readClientOutput(ctx, "docker", "image", "inspect", "--format={{.Id}}", "--", name)
		if err != nil {
			return nil, err
		}
		name = id
	}
	return exportArchive(ctx, resolveDockerArchive, "docker", "save", "--", name)
}

// exportContainerdImage exports the selected platforms, or else all of which containerd has every blob.
func exportContainerdImage(ctx context.Context, name, platform string) (*Source, error) {
	if platform != "" {
		return exportArchive(ctx, newLayoutResolver(platform), buildContainerdExport(name, "--platform="+platform)...)
	}
	source, err := exportArchive(ctx, newLayoutResolver(""), buildContainerdExport(name, "--all-platforms")...)
	if !isContentAbsent(err) {
		return source, err
	}
	complete, listErr := listCompletePlatforms(ctx, name)
	if listErr != nil || len(complete) == 0 {
		return nil, cmp.Or(listErr, err)
	}
	var flags []string
	for _, platform := range complete {
		flags = append(flags, "--platform="+platform)
	}
	return exportArchive(ctx, func(ctx context.Context, files fs.FS, tag string) ([]Image, error) {
		return resolveLayout(ctx, layout{files, func(string) bool { return true }}, tag)
	}, buildContainerdExport(name, flags...)...)
}

func buildContainerdExport(name string, flags ...string) []string {
	return slices.Concat([]string{"ctr", "images", "export", "--skip-manifest-json"}, flags, []string{"--", "-", name})
}

var absentContentPattern = regexp.MustCompile(`content digest \S+ not found`)

func isContentAbsent(err error) bool {
	return err != nil && absentContentPattern.MatchString(err.Error())
}

// listCompletePlatforms returns the Linux platforms that containerd can export. A pull fetches only one of an index.
func listCompletePlatforms(ctx context.Context, name string) (complete []string, err error) {
	table, err := readClientOutput(ctx, "ctr", "images", "list", "name=="+strconv.Quote(name))
	if err != nil {
		return nil, err
	}
	for _, match := range listedPlatformPattern.FindAllStringSubmatch(table, -1) {
		if err := runClient(ctx, io.Discard, buildContainerdExport(name, "--platform="+match[1])...); err == nil {
			complete = append(complete, match[1])
		} else if !isContentAbsent(err) {
			return nil, err
		}
	}
	return complete, nil
}

// listedPlatformPattern matches an element of the column PLATFORMS of "ctr images list".
var listedPlatformPattern = regexp.MustCompile(`[ ,](linux/[\w./]+)`)

func exportPodmanImage(ctx context.Context, name, platform string) (*Source, error) {
	podman := []string{"podman"}
	if match := storagePattern.FindStringSubmatch(name); match != nil {
		name = name[len(match[0]):]
		for index, flag := range []string{"--storage-driver=", "--root=", "--runroot="} {
			if value := match[index+1]; value != "" {
				podman = append(podman, flag+value)
			}
		}
	}
	buildCommand := func(arguments ...string) []string { return slices.Concat(podman, arguments) }

	// The other commands would resolve a manifest list to this machine's image.
	err := runClient(ctx, io.Discard, buildCommand("manifest", "exists", "--", name)...)
	if err == nil && (platform == "" || !isPlatformSelected(platforms.DefaultString(), platform)) {
		return exportBlobDirectory(ctx, func(directory string) error {
			return runClient(ctx, io.Discard, buildCommand("manifest", "push", "--quiet", "--all", "--", name, "dir:"+directory)...)
		})
	}
	if exit, hasExited := errors.AsType[*exec.ExitError](err); err != nil && (!hasExited || (exit.ExitCode() != 1 && !strings.Contains(err.Error(), "not a manifest list"))) {
		return nil, err
	}

	// A conversion between the two formats would change the config, and so the manifest's digest.
	mediaType, err := readClientOutput(ctx, buildCommand("image", "inspect", "--format={{.ManifestType}}", "--", name)...)
	if err != nil {
		return nil, err
	}
	format, resolve := "docker-archive", resolveDockerArchive
	if strings.Contains(mediaType, ".oci.") {
		format, resolve = "oci-archive", newLayoutResolver(platform)
	}
	return exportArchive(ctx, resolve, buildCommand("save", "--quiet", "--format="+format, "--", name)...)
}

func readClientOutput(ctx context.Context, arguments ...string) (string, error) {
	var output strings.Builder
	err := runClient(ctx, &output, arguments...)
	return strings.TrimSpace(output.String()), err
}

func runClient(ctx context.Context, output io.Writer, arguments ...string) error {
	var messages bytes.Buffer
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = output, &messages
	if err := command.Run(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(messages.Bytes()))
	}
	return nil
}
