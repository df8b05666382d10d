package ociimage

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"
	"regexp"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/spool"
)

// Images in a container runtime are exported by its own client, which finds the runtime as it does for its user.

// storagePattern matches the optional "[DRIVER@ROOT+RUNROOT]" of a containers-storage reference.
var storagePattern = regexp.MustCompile(`^\[(?:([^@/\]]+)@)?([^+\]]+)(?:\+([^\]]+))?\]`)

// exportImage returns the source of the archive that a runtime writes for name.
func exportImage(ctx context.Context, transport, name, platform string) (*Source, error) {
	format, arguments, err := buildExportCommand(ctx, transport, name, platform)
	if err != nil {
		return nil, err
	}
	archive, err := spool.Create(func(output io.Writer) error { return runClient(ctx, output, arguments...) })
	if err != nil {
		return nil, err
	}
	defer archive.Close()
	return openTransport(ctx, fmt.Sprintf("%s:/proc/self/fd/%d", format, archive.Fd()), platform)
}

func buildExportCommand(ctx context.Context, transport, name, platform string) (format string, arguments []string, err error) {
	switch transport {
	case "docker-daemon":
		return "docker-archive", []string{"docker", "save", "--", name}, nil
	case "containerd":
		if arguments = []string{"ctr", "images", "export"}; platform != "" {
			arguments = append(arguments, "--platform", platform)
		}
		return "oci-archive", append(arguments, "--", "-", name), nil
	}

	arguments = []string{"podman"}
	if match := storagePattern.FindStringSubmatch(name); match != nil {
		name = name[len(match[0]):]
		for index, flag := range []string{"--storage-driver=", "--root=", "--runroot="} {
			if value := match[index+1]; value != "" {
				arguments = append(arguments, flag+value)
			}
		}
	}

	// A conversion between the two formats would change the config, and so the manifest's digest.
	var mediaType strings.Builder
	err = runClient(ctx, &mediaType, slices.Concat(arguments, []string{"image", "inspect", "--format={{.ManifestType}}", "--", name})...)
	if format = "docker-archive"; strings.Contains(mediaType.String(), ".oci.") {
		format = "oci-archive"
	}
	return format, append(arguments, "save", "--quiet", "--format="+format, "--", name), err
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
