package recipe

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// Inputs are the files, and the starts of files, that other recipes yield at a site. The site holds no manifest with their
// digests, so a recipe refers to those that it uses through the result of BuildInputManifest.

// Inputs describes what a site gets of some unfinished images.
type Inputs struct {
	// Manifests are those images. They give the files their paths.
	Manifests []*manifest.Manifest
	// Lengths has, by digest, the number of leading bytes that the site gets of a file.
	Lengths map[object.Digest]int64
}

// Input is an object that a recipe needs of Inputs: all of File, or its start.
type Input struct {
	Object object.Info
	File   object.Digest
}

// BuildWithInputs is BuildContentOnly or, if isExcluded is nil, Build. Its bundles yield no byte of inputs, and use inputs as
// bases. Unless it returns no Input, the last of Recipe.Bases is the result of BuildInputManifest for their objects.
func BuildWithInputs(ctx context.Context, source object.Source, target *manifest.Manifest, bases []*manifest.Manifest,
	isExcluded, isLost map[object.Digest]bool, inputs Inputs, codecs []bundle.Codec,
) (*Recipe, []Input, error) {
	var files []*file
	isAbsent := map[object.Digest]bool{}
	maps.Copy(isAbsent, isLost)
	if isExcluded == nil {
		bases = selectManifests(target, bases)
		files = listMissingFiles(target, bases, nil)
	} else {
		files = listMissingFiles(target, nil, isExcluded)
		for _, current := range files {
			isAbsent[current.Digest] = true
		}
		bases = selectIncompleteManifests(target, bases, isAbsent)
	}

	var used []Input
	files = slices.DeleteFunc(files, func(current *file) bool {
		isInput := inputs.hasFile(current.Entry)
		if isInput {
			used = append(used, Input{current.Object(), current.Digest})
		}
		return isInput
	})
	held := removeObjects(bases, isAbsent)
	prefixes := newPrefixSearch(source, inputs)
	bundles, err := buildBundles(ctx, source, files, target, inputs.insertManifests(target, held), prefixes, len(bases) == 0, codecs)
	if err != nil {
		return nil, nil, err
	}
	used = append(inputs.appendUsedBases(used, bundles, held, isExcluded), prefixes.used...)

	built := &Recipe{Target: target, Bundles: bundles}
	if isExcluded == nil {
		built = newRecipe(target, bases, bundles)
	} else {
		built.Bases = removeUnusedBases(slices.Insert(bases, 0, target), listBaseDigests(bundles))
	}
	if len(used) == 0 {
		return built, nil, nil
	}

	objects := make([]object.Info, len(used))
	for index, input := range used {
		objects[index] = input.Object
	}
	listing, err := BuildInputManifest(objects)
	built.Bases = append(built.Bases, listing)
	return built, used, err
}

func (i Inputs) hasFile(entry *manifest.Entry) bool {
	return entry.HasObject() && i.Lengths[entry.Digest] == entry.Size
}

// insertManifests adds the whole files of i to held, as manifests. An image that is more similar to target than the first
// of held precedes them, because a file takes its base from the first manifest that has its path.
func (i Inputs) insertManifests(target *manifest.Manifest, held []*manifest.Manifest) []*manifest.Manifest {
	var nearer, others []*manifest.Manifest
	for _, image := range i.Manifests {
		entries := slices.DeleteFunc(slices.Clone(image.Entries), func(entry manifest.Entry) bool { return !i.hasFile(&entry) })
		switch received := (&manifest.Manifest{Config: image.Config, Entries: entries}); {
		case len(entries) == 0:
		case image != target && (len(held) == 0 || Compare(target, image).score > Compare(target, held[0]).score):
			nearer = append(nearer, received)
		default:
			others = append(others, received)
		}
	}
	return slices.Concat(nearer, held, others)
}

// appendUsedBases adds to used the whole files of i that bundles need as bases, and that the site does not hold.
func (i Inputs) appendUsedBases(used []Input, bundles []bundle.Spec, held []*manifest.Manifest, isExcluded map[object.Digest]bool) []Input {
	if len(i.Manifests) == 0 {
		return used
	}
	isNeeded := listBaseDigests(bundles)
	for _, input := range used {
		delete(isNeeded, input.File)
	}
	for _, base := range held {
		for index := range base.Entries {
			delete(isNeeded, base.Entries[index].Digest)
		}
	}

	for _, image := range i.Manifests {
		for index := range image.Entries {
			if entry := &image.Entries[index]; isNeeded[entry.Digest] && i.hasFile(entry) && !isExcluded[entry.Digest] {
				delete(isNeeded, entry.Digest)
				used = append(used, Input{entry.Object(), entry.Digest})
			}
		}
	}
	return used
}

// BuildInputManifest returns a manifest whose files are objects, in order.
func BuildInputManifest(objects []object.Info) (*manifest.Manifest, error) {
	entries := []manifest.Entry{{Path: manifest.RootPath, Type: manifest.TypeDirectory, ModTime: time.Unix(0, 0)}}
	for index, info := range objects {
		entries = append(entries, manifest.Entry{
			Path: fmt.Sprintf("%07d", index), Type: manifest.TypeRegular, ModTime: time.Unix(0, 0), Size: info.Size, Digest: info.Digest,
		})
	}
	return manifest.New([]byte("{}"), entries)
}
