// Command image writes the registry's container image as an OCI archive. It needs no root, no container engine and no base image,
// and equal inputs give equal digests.
//
// Usage: image OUTPUT_FILE VERSION LICENSE_FILE ARCHITECTURE=BINARY...
package main

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// userID is also the group ID, and the chart's runAsUser.
const userID = 65532

func main() {
	if len(os.Args) < 5 {
		log.Fatal("usage: image OUTPUT_FILE VERSION LICENSE_FILE ARCHITECTURE=BINARY...")
	}
	index, err := buildIndex(os.Args[2], os.Args[3], os.Args[4:])
	if err == nil {
		err = writeArchive(os.Args[1], os.Args[2], index)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func buildIndex(version, licensePath string, binaries []string) (v1.ImageIndex, error) {
	var index v1.ImageIndex = empty.Index
	for _, text := range binaries {
		architecture, binaryPath, _ := strings.Cut(text, "=")
		layer, err := buildLayer(binaryPath, licensePath)
		if err != nil {
			return nil, err
		}
		config := &v1.ConfigFile{OS: "linux", Architecture: architecture, RootFS: v1.RootFS{Type: "layers"}, Config: v1.Config{
			Entrypoint: []string{"/usr/bin/wisp"}, User: fmt.Sprintf("%d:%[1]d", userID), Env: []string{"PATH=/usr/bin"}, WorkingDir: "/",
			ExposedPorts: map[string]struct{}{"7443/tcp": {}, "7443/udp": {}, "7444/tcp": {}},
			Labels:       map[string]string{"org.opencontainers.image.title": "wisp", "org.opencontainers.image.version": version},
		}}
		image, err := mutate.ConfigFile(mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON), config)
		if err == nil {
			image, err = mutate.AppendLayers(image, layer)
		}
		if err != nil {
			return nil, err
		}
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: config.Platform()}})
	}
	return index, nil
}

func buildLayer(binaryPath, licensePath string) (v1.Layer, error) {
	binary, binaryErr := os.ReadFile(binaryPath)
	license, licenseErr := os.ReadFile(licensePath)
	if err := errors.Join(binaryErr, licenseErr); err != nil {
		return nil, err
	}
	entries := []struct {
		name    string
		mode    int64
		ownerID int
		content []byte
	}{
		{name: "etc/", mode: 0o755},
		{name: "etc/group", mode: 0o644, content: fmt.Appendf(nil, "root:x:0:\nwisp:x:%d:\n", userID)},
		{name: "etc/passwd", mode: 0o644, content: fmt.Appendf(nil, "root:x:0:0::/nonexistent:/nonexistent\nwisp:x:%d:%[1]d::/nonexistent:/nonexistent\n", userID)},
		{name: "etc/ssl/", mode: 0o755},
		{name: "etc/ssl/certs/", mode: 0o755},
		{name: "etc/ssl/certs/ca-certificates.crt", mode: 0o644, content: encodePublicAuthorities()},
		{name: "LICENSE", mode: 0o644, content: license},
		{name: "tmp/", mode: 0o1777},
		{name: "usr/", mode: 0o755},
		{name: "usr/bin/", mode: 0o755},
		{name: "usr/bin/wisp", mode: 0o755, content: binary},
		{name: "var/", mode: 0o755},
		{name: "var/lib/", mode: 0o755},
		{name: "var/lib/wisp/", mode: 0o700, ownerID: userID},
	}
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for _, entry := range entries {
		if err := writer.WriteHeader(&tar.Header{Name: entry.name, Mode: entry.mode, Uid: entry.ownerID, Gid: entry.ownerID, Size: int64(len(entry.content))}); err != nil {
			return nil, err
		}
		if _, err := writer.Write(entry.content); err != nil {
			return nil, err
		}
	}
	if err := writer.Close(); err != nil {
		return nil, err
	}
	openArchive := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(archive.Bytes())), nil }
	return tarball.LayerFromOpener(openArchive, tarball.WithMediaType(types.OCILayer), tarball.WithCompressedCaching)
}

// encodePublicAuthorities returns Mozilla's roots, because those of the build machine may include private ones.
// It omits a root that is trusted only under a constraint, which PEM cannot express.
func encodePublicAuthorities() (encoded []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return encoded
}

func writeArchive(path, version string, index v1.ImageIndex) error {
	directory, err := os.MkdirTemp("", "wisp-image")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	imageLayout, err := layout.Write(directory, empty.Index)
	if err == nil {
		err = imageLayout.AppendIndex(index, layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": version}))
	}
	if err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := tar.NewWriter(file)
	return errors.Join(writer.AddFS(os.DirFS(directory)), writer.Close(), file.Close())
}
