package collection

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// Two thirds of an image's files come from one of baseCount base images, and the rest belong to its repository.
// A build rewrites a few modules of the repository, some far more often than others.
const (
	baseCount       = 5
	moduleFileCount = 12
	// measuredChangedModules gives 36 changed files in an average build.
	measuredChangedModules = 5
	// One build in dependencyUpdatePeriod also rewrites dependencyFileCount consecutive files of the base.
	dependencyUpdatePeriod = 50
	dependencyFileCount    = 500
	// One build in fullRebuildPeriod changes every modification time.
	fullRebuildPeriod = 10
)

// fileRecipe determines the content of a file, so that no content stays in memory.
type fileRecipe struct {
	seed uint64
	size int
}

func (r fileRecipe) generateContent() []byte {
	random, content := rand.NewPCG(r.seed, 0), make([]byte, 0, r.size+8)
	for len(content) < r.size {
		content = binary.LittleEndian.AppendUint64(content, random.Uint64())
	}
	return content[:r.size]
}

// history generates the successive builds of one repository. It is not safe for concurrent use.
type history struct {
	repository     string
	medianFileSize int
	// maxChangedModules gives Options.ChangedFileCount in an average build.
	maxChangedModules int
	random            *rand.Rand
	moduleRanks       *rand.Zipf
	buildCount        int
	manifest          *manifest.Manifest
	// baseFiles and ownFiles are indexes into manifest.Entries, as are the indexes of recipes.
	baseFiles, ownFiles []int
	recipes             []fileRecipe
}

func newHistory(options Options, index int) (*history, error) {
	h := &history{
		repository:        fmt.Sprintf("team%d/app%d", index%10, index),
		medianFileSize:    options.MedianFileSize,
		maxChangedModules: max(1, 2*options.ChangedFileCount/moduleFileCount-1),
		random:            rand.New(rand.NewPCG(options.Seed, uint64(index))),
	}
	baseDirectory := fmt.Sprintf("base%d", index%baseCount)
	entries := []manifest.Entry{{Path: manifest.RootPath, Type: manifest.TypeDirectory, Mode: 0o755}}
	entries = appendModules(entries, baseDirectory, options.FileCount-options.FileCount/3)
	entries = appendModules(entries, fmt.Sprintf("workspace%d", index), options.FileCount/3)
	var err error
	if h.manifest, err = manifest.New(nil, entries); err != nil {
		return nil, err
	}
	h.recipes = make([]fileRecipe, len(entries))
	for entryIndex, entry := range h.manifest.Entries {
		if entry.Type != manifest.TypeRegular {
			continue
		}
		if path.Dir(path.Dir(entry.Path)) == baseDirectory {
			h.baseFiles = append(h.baseFiles, entryIndex)
		} else {
			h.ownFiles = append(h.ownFiles, entryIndex)
		}
		pathDigest := object.ComputeDigest([]byte(entry.Path))
		h.writeFile(entryIndex, binary.LittleEndian.Uint64(pathDigest[:]))
	}
	h.moduleRanks = rand.NewZipf(h.random, 1.1, 4, uint64(len(h.ownFiles)/moduleFileCount-1))
	return h, nil
}

func appendModules(entries []manifest.Entry, directory string, fileCount int) []manifest.Entry {
	entries = append(entries, manifest.Entry{Path: directory, Type: manifest.TypeDirectory, Mode: 0o755})
	for index := range fileCount {
		module := fmt.Sprintf("%s/module%d", directory, index/moduleFileCount)
		if index%moduleFileCount == 0 {
			entries = append(entries, manifest.Entry{Path: module, Type: manifest.TypeDirectory, Mode: 0o755})
		}
		entries = append(entries, manifest.Entry{Path: fmt.Sprintf("%s/source%d.py", module, index), Type: manifest.TypeRegular, Mode: 0o644})
	}
	return entries
}

// advanceBuild changes the manifest into that of the next build, and returns the indexes of the new files.
func (h *history) advanceBuild() (changed []int) {
	h.buildCount++
	h.manifest.Config = fmt.Appendf(nil, `{"os":"linux","config":{"Labels":{"build":"%s/%d"}}}`, h.repository, h.buildCount)
	if h.buildCount == 1 {
		return h.listFiles()
	}
	moduleCount, isChanged := len(h.ownFiles)/moduleFileCount, map[int]bool{}
	for range min(1+h.random.IntN(h.maxChangedModules), moduleCount) {
		rank := int(h.moduleRanks.Uint64())
		for isChanged[rank] {
			rank = (rank + 1) % moduleCount
		}
		isChanged[rank] = true
		// The prime scatters the frequently changed modules over the manifest's pages.
		start := rank * 7919 % moduleCount * moduleFileCount
		changed = append(changed, h.ownFiles[start:start+moduleFileCount]...)
	}
	if h.random.IntN(dependencyUpdatePeriod) == 0 {
		start := h.random.IntN(len(h.baseFiles))
		changed = append(changed, h.baseFiles[start:min(start+dependencyFileCount, len(h.baseFiles))]...)
	}
	for _, entryIndex := range changed {
		h.writeFile(entryIndex, h.random.Uint64())
	}
	if h.random.IntN(fullRebuildPeriod) == 0 {
		for entryIndex := range h.manifest.Entries {
			h.updateModTime(entryIndex)
		}
	}
	return changed
}

func (h *history) listFiles() []int { return slices.Concat(h.baseFiles, h.ownFiles) }

// writeFile gives an entry the content of seed. Sizes have a log-normal distribution.
func (h *history) writeFile(entryIndex int, seed uint64) {
	size := float64(h.medianFileSize) * math.Exp(rand.New(rand.NewPCG(seed, 1)).NormFloat64())
	h.recipes[entryIndex] = fileRecipe{seed: seed, size: 16 + int(size)}
	info, entry := object.ComputeInfo(h.recipes[entryIndex].generateContent()), &h.manifest.Entries[entryIndex]
	entry.Digest, entry.Size = info.Digest, info.Size
	h.updateModTime(entryIndex)
}

func (h *history) updateModTime(entryIndex int) {
	h.manifest.Entries[entryIndex].ModTime = time.Unix(1_700_000_000, 0).Add(time.Duration(h.buildCount) * time.Hour)
}
