package planner

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/debuginfo"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// maxStrippedSize limits the files that are encoded a second time to measure what --split-debug would save.
const maxStrippedSize = 256 << 20

// excludableKinds lists content that an application usually runs without. A pattern is a directory, or "**/*" and a suffix.
var excludableKinds = []struct{ pattern, content string }{
	{"**/*.pyc", "Python bytecode"}, {"**/*.js.map", "source maps"}, {"**/*.css.map", "source maps"}, {"**/*.a", "static libraries"},
	{"**/*.debug", "separate debug files"}, {"usr/share/doc", "documentation"}, {"usr/share/man", "manual pages"},
	{"var/cache", "caches"}, {"root/.cache", "caches"}, {"var/lib/apt/lists", "package lists"}, {"var/log", "logs"},
}

// listSavings returns what options of "wisp push" would save of downloadBytes, if both images had them. The largest is first.
func (s *Service) listSavings(ctx context.Context, files []fileCost, target, base *manifest.Manifest, downloadBytes int64) ([]protocol.Saving, error) {
	debugBytes, err := s.measureDebugCost(ctx, files[:min(len(files), maxExplainedCount)], target, base)
	if errors.Is(err, errEncoderDefect) || errors.Is(err, errMemoryLimit) { // The rest of the diff is still right.
		debugBytes, err = 0, nil
	}
	savings := []protocol.Saving{{Option: "--split-debug", Content: "debug sections", DownloadBytes: debugBytes}}
	for _, kind := range excludableKinds {
		saving := protocol.Saving{Option: "--exclude '" + kind.pattern + "'", Content: kind.content}
		suffix, isSuffix := strings.CutPrefix(kind.pattern, "**/*")
		for _, file := range files {
			if (isSuffix && strings.HasSuffix(file.Path, suffix)) || strings.HasPrefix(file.Path, kind.pattern+"/") {
				saving.DownloadBytes += file.DownloadBytes
			}
		}
		savings = append(savings, saving)
	}

	slices.SortStableFunc(savings, func(left, right protocol.Saving) int { return cmp.Compare(right.DownloadBytes, left.DownloadBytes) })
	return slices.DeleteFunc(savings, func(saving protocol.Saving) bool {
		return saving.DownloadBytes < max(minExpensiveSize, downloadBytes/minExpensiveShare)
	}), err
}

// measureDebugCost encodes those of files that have debug sections again without them, and returns the difference.
func (s *Service) measureDebugCost(ctx context.Context, files []fileCost, target, base *manifest.Manifest) (costBytes int64, err error) {
	source := strippedSource{s.config.Packs, map[object.Digest]object.Digest{}}
	targetFiles, baseFiles, totalSize := manifest.DebugFiles{}, manifest.DebugFiles{}, int64(0)
	for _, file := range files {
		if totalSize >= maxStrippedSize {
			break
		}
		stripped, err := source.addFile(ctx, target.FindEntry(file.Path).Object())
		if err != nil {
			return 0, err
		} else if stripped.Digest == file.digest {
			continue
		}
		// Equal names make the planner pair the files.
		name := file.digest.Hex()
		targetFiles[name], costBytes, totalSize = stripped, costBytes+file.DownloadBytes, totalSize+stripped.Size
		if old := base.FindEntry(cmp.Or(file.BasePath, file.Path)); old != nil && old.HasObject() {
			if baseFiles[name], err = source.addFile(ctx, old.Object()); err != nil {
				return 0, err
			}
		}
	}
	if len(targetFiles) == 0 {
		return 0, nil
	}

	strippedTarget, targetErr := targetFiles.BuildManifest()
	strippedBase, baseErr := baseFiles.BuildManifest()
	if err := errors.Join(targetErr, baseErr); err != nil {
		return 0, err
	}
	strippedBytes, err := s.measureBundles(ctx, source, strippedTarget, strippedBase)
	return costBytes - strippedBytes, err
}

// measureBundles returns the size of the bundles from base to target, which it does not store.
func (s *Service) measureBundles(ctx context.Context, source object.Source, target, base *manifest.Manifest) (int64, error) {
	built, err := encodeFromSource(ctx, source, func(ctx context.Context, source object.Source) (*recipe.Recipe, error) {
		return recipe.Build(ctx, recipe.Resources{SpoolDirectory: s.config.SpoolDirectory}.WrapSource(source), target, []*manifest.Manifest{base}, map[object.Digest]bool{}, bundle.SupportedCodecs())
	})
	if err != nil {
		return 0, err
	}
	var size atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(encodeAheadCount)
	for _, spec := range built.Bundles {
		group.Go(func() error {
			_, err := s.runBounded(ctx, boundedTask{
				job: job{Key: spec.Key(bundle.SupportedCodecs()), IsRare: true}, queue: s.workers, memory: spec.EstimateEncoderMemory(),
				plainMemory: spec.RemoveBases().EstimateEncoderMemory(), timeLimit: computeTimeLimit(spec.MeasureInput(), bundleTimePerMiB),
				encode: func(ctx context.Context, tier encodingTier, reserveMemory func(int64) error) (jobOutput, error) {
					output, err := s.encodeSpec(ctx, job{}, source, reduceSpec(spec, tier), reduceCodecs(bundle.SupportedCodecs(), tier), reserveMemory)
					if err == nil {
						size.Add(int64(len(output.part)))
					}
					return output, err
				},
			})
			return err
		})
	}
	err = group.Wait()
	return size.Load(), err
}

// strippedSource adds the stripped forms of files to a Source. Its reads are safe for concurrent use after the last addFile.
type strippedSource struct {
	object.Source
	// originals is keyed by the digest of the stripped file.
	originals map[object.Digest]object.Digest
}

// addFile returns the stripped form of file, or file itself if "wisp push --split-debug" would not change it.
func (s strippedSource) addFile(ctx context.Context, file object.Info) (object.Info, error) {
	stripped, err := s.openStripped(ctx, file.Digest)
	if errors.Is(err, debuginfo.ErrNotSplittable) || errors.Is(err, debuginfo.ErrNoBuildID) {
		return file, nil
	} else if err != nil {
		return file, err
	}
	defer stripped.Close()
	hasher := object.NewHasher()
	_, err = io.Copy(hasher, stripped)
	s.originals[hasher.Info().Digest] = file.Digest
	return hasher.Info(), err
}

// OpenObject implements object.Source.
func (s strippedSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	if original, isStripped := s.originals[digest]; isStripped {
		return s.openStripped(ctx, original)
	}
	return s.Source.OpenObject(ctx, digest)
}

func (s strippedSource) openStripped(ctx context.Context, digest object.Digest) (object.Reader, error) {
	original, err := s.Source.OpenObject(ctx, digest)
	if err != nil {
		return nil, err
	}
	stripped, err := debuginfo.Strip(original, original.Size())
	if err != nil {
		original.Close()
		return nil, err
	}
	return struct {
		debuginfo.Stripped
		io.Closer
	}{stripped, original}, nil
}
