// Package corpus generates series of container images from real software: Debian's ROS and Python packages,
// and C++ and Go code that it edits and recompiles. It needs apt-get, dpkg-deb, g++ and go. The same seed,
// package archive and compilers give the same series.
package corpus

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
)

// maxOutdatedPackages is the number of packages that start at an old version, so that builds can upgrade them.
const maxOutdatedPackages = 12

var firstBuildTime = time.Date(2027, time.January, 4, 8, 0, 0, 0, time.UTC)

// Options selects a series.
type Options struct {
	// Size is "small" (50 MB), "medium" (1.2 GB, 18,000 files) or "large" (12 GB, 180,000 files).
	Size string
	Seed uint64
	// BuildCount is the number of builds after the first. They are tagged build-0 to build-BuildCount.
	BuildCount int
	// EditsOnlyCode makes each build edit C++, Go and Python, as the first one does, instead of following the cycle of changes.
	EditsOnlyCode bool
	// Variants names extra tags that differ from build-0 by one change; see ListVariants.
	Variants []string
	// OutputDirectory receives the OCI layout.
	OutputDirectory string
	// CacheDirectory, an absolute path, keeps downloaded packages between runs.
	CacheDirectory string
}

// ListVariants returns the values that Options.Variants may hold.
func ListVariants() []string { return slices.Sorted(maps.Keys(variants)) }

type generator struct {
	options          Options
	profile          profile
	random           *rand.Rand
	buildDirectory   string
	buildTime        time.Time
	image            image
	outdatedPackages []string
	storedLayers     map[string]storedLayer
	manifests        []oci.Descriptor
}

// Generate writes a series as an OCI layout.
func Generate(ctx context.Context, options Options) error {
	if err := validateOptions(options); err != nil {
		return err
	}
	if err := os.MkdirAll(options.CacheDirectory, 0o755); err != nil {
		return err
	}
	buildDirectory, err := os.MkdirTemp("", "wisp-corpus-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(buildDirectory)
	g := &generator{
		options: options, profile: profiles[options.Size], random: rand.New(rand.NewPCG(options.Seed, 0)),
		buildDirectory: buildDirectory, buildTime: firstBuildTime, storedLayers: map[string]storedLayer{},
		image: image{files: map[string]applicationFile{}, packageDirectory: debianPackageDirectory},
	}
	return g.writeSeries(ctx)
}

func validateOptions(options Options) error {
	if _, found := profiles[options.Size]; !found {
		return fmt.Errorf("invalid size %q: expected small, medium or large", options.Size)
	}
	for _, name := range options.Variants {
		if _, found := variants[name]; !found {
			return fmt.Errorf("invalid variant %q: expected one of %s", name, strings.Join(ListVariants(), ", "))
		}
	}
	return nil
}

func (g *generator) writeSeries(ctx context.Context) error {
	if err := g.writeBuild(ctx, "build-0", change{"first-build", (*generator).createFirstBuild}); err != nil {
		return err
	}
	for _, name := range g.options.Variants {
		// A variant has its own image and random stream, so that it does not alter the series.
		variant := *g
		variant.image.files, variant.random = maps.Clone(g.image.files), rand.New(rand.NewPCG(g.options.Seed, 1))
		if err := variant.writeBuild(ctx, name, variants[name]); err != nil {
			return err
		}
		g.manifests = variant.manifests
	}
	for index := range g.options.BuildCount {
		next := changeCycle[index%len(changeCycle)]
		if g.options.EditsOnlyCode {
			next = changeCode
		}
		if err := g.writeBuild(ctx, fmt.Sprint("build-", index+1), next); err != nil {
			return err
		}
	}
	return nil
}

func (g *generator) writeBuild(ctx context.Context, tag string, next change) error {
	slog.Info("generating image", "tag", tag, "change", next.name)
	g.buildTime = g.buildTime.Add(4 * time.Hour)
	if err := next.apply(g, ctx); err != nil {
		return fmt.Errorf("generate %s (%s): %w", tag, next.name, err)
	}
	return g.writeImage(ctx, tag, next.name)
}

func (g *generator) setFile(name string, content []byte) {
	g.image.files[name] = applicationFile{content, g.buildTime}
}

func (g *generator) createFirstBuild(ctx context.Context) error {
	if err := g.prepareSources(ctx); err != nil {
		return err
	}
	weights := make([]byte, g.profile.modelSize)
	g.addNoise(weights, 0.02)
	g.setFile(modelPath, weights)
	if err := errors.Join(g.compileCxx(ctx), g.compileGo(ctx), g.copyPythonSources(ctx), g.editConfig(ctx)); err != nil {
		return err
	}
	return g.chooseBasePackages(ctx)
}

// copyPythonSources uses ROS's Python tools as the team's own Python code.
func (g *generator) copyPythonSources(ctx context.Context) error {
	packages, err := downloadPackages(ctx, g.options.CacheDirectory, "python3-roslaunch", "python3-rosbag")
	for _, current := range packages {
		err = errors.Join(err, current.visitFiles(ctx, func(header *tar.Header, input io.Reader) error {
			name, found := strings.CutPrefix(header.Name, debianPackageDirectory)
			if !found || !strings.HasSuffix(name, ".py") {
				return nil
			}
			content, err := io.ReadAll(input)
			g.setFile("python/"+name, content)
			return err
		}))
	}
	return err
}

func (g *generator) chooseBasePackages(ctx context.Context) error {
	required, err := resolveClosure(ctx, requiredPackages)
	if err != nil {
		return err
	}
	specifications, err := resolveClosure(ctx, slices.Concat(requiredPackages, g.profile.packages))
	if err != nil {
		return err
	}
	if err := g.pinOutdatedPackages(ctx, specifications); err != nil {
		return err
	}
	packages, err := downloadPackages(ctx, g.options.CacheDirectory, specifications...)
	if err != nil {
		return err
	}
	targetSize := g.profile.size
	for _, file := range g.image.files {
		targetSize -= int64(len(file.content))
	}
	g.image.basePackages = selectPackages(packages, slices.Concat(required, g.outdatedPackages), targetSize, g.profile.fileCount-len(g.image.files))
	return nil
}

// pinOutdatedPackages replaces some of names with "name=older version".
func (g *generator) pinOutdatedPackages(ctx context.Context, names []string) error {
	olderVersions, err := findOlderVersions(ctx, names)
	for _, index := range g.random.Perm(len(names)) {
		if name := names[index]; olderVersions[name] != "" && len(g.outdatedPackages) < maxOutdatedPackages {
			g.outdatedPackages, names[index] = append(g.outdatedPackages, name), olderVersions[name]
		}
	}
	return err
}
