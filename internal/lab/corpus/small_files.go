package corpus

import (
	"archive/tar"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
)

const (
	smallFileLayerCount = 8
	filesPerDirectory   = 20
	changedPercentage   = 3
)

// GenerateSmallFiles writes images of BusyBox and fileCount distinct files of about 100 bytes, which show how
// time and memory grow with the file count. Relative to the tag build-0, build-1 changes 3% of the files and
// incompressible adds as many. It uses only the directories of options.
func GenerateSmallFiles(ctx context.Context, options Options, fileCount int) error {
	if fileCount < 100 {
		return fmt.Errorf("invalid file count %d: expected at least 100", fileCount)
	}
	if err := os.MkdirAll(options.CacheDirectory, 0o755); err != nil {
		return err
	}
	packages, err := downloadPackages(ctx, options.CacheDirectory, "busybox-static")
	if err != nil {
		return err
	}
	var baseLayers []layer
	for index := range smallFileLayerCount {
		baseLayers = append(baseLayers, newSmallFileLayer(fileCount*index/smallFileLayerCount, fileCount*(index+1)/smallFileLayerCount, 1))
	}
	g := &generator{
		options: options, profile: profile{baseLayerCount: 1}, buildTime: firstBuildTime,
		storedLayers: map[string]storedLayer{}, image: image{basePackages: packages, generatedLayers: baseLayers},
	}
	if err := g.writeImage(ctx, "build-0", "first-build"); err != nil {
		return err
	}
	g.image.generatedLayers = append(g.image.generatedLayers, newSmallFileLayer(0, fileCount, 100/changedPercentage))
	if err := g.writeImage(ctx, "build-1", "edit-files"); err != nil {
		return err
	}
	g.image.generatedLayers[smallFileLayerCount] = newSmallFileLayer(fileCount, fileCount*(100+changedPercentage)/100, 1)
	return g.writeImage(ctx, "incompressible", "add-files")
}

// newSmallFileLayer returns the files numbered start, start+stride and so on, below end. stride is part of the content.
func newSmallFileLayer(start, end, stride int) layer {
	return layer{fmt.Sprint("small files ", start, end, stride), func(ctx context.Context, archive *tar.Writer) error {
		for index := start; index < end && ctx.Err() == nil; index += stride {
			directoryIndex := index / filesPerDirectory
			name := fmt.Sprintf("usr/share/package-%d/module-%d/file-%d.yaml", directoryIndex/100, directoryIndex%100, index)
			content := fmt.Appendf(nil, "index: %d\nrevision: %d\nchecksum: %x\n", index, stride, sha256.Sum256([]byte(name)))
			if err := archive.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: int64(len(content)), ModTime: firstBuildTime}); err != nil {
				return err
			}
			if _, err := archive.Write(content); err != nil {
				return err
			}
		}
		return ctx.Err()
	}}
}
