package store

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// An overlay keeps the inodes that it has looked up, so a repair of the store does not reach a mount or container that exists.
// Whoever removes a damaged inode therefore leaves the marker INSTANCE.DIGEST for each instance, which needs no manifest.
// ListDamagedInstances deletes that, or replaces it with INSTANCE.damaged if the instance's image has the object.

const (
	instanceDamageDirectory = "instance-damage"
	damagedSuffix           = "damaged"
	restartedSuffix         = "restarted"
	// OnAccessFile is in the directory of an instance that verifies each object at its first lookup.
	OnAccessFile = "verifies-on-access"
)

// DamagedInstance is a mount or container that may read a damaged file.
type DamagedInstance struct {
	// Path is an element of ListInstances.
	Path     string
	Manifest object.Digest
	// IsRestartRequested is the result of MarkRestartRequested.
	IsRestartRequested bool
}

func parseInstanceManifest(path string) (object.Digest, error) {
	encoded, _, _ := strings.Cut(filepath.Base(path), "-")
	return parseHexDigest(encoded)
}

func (s *Store) markInstance(path, suffix string) error {
	return s.createMarker(instanceDamageDirectory, filepath.Base(path)+"."+suffix)
}

// markObjectUsers precedes the removal or replacement of a damaged object. Its failure must not prevent that.
func (s *Store) markObjectUsers(digest object.Digest) {
	paths, _ := s.ListInstances()
	for _, path := range paths {
		if s.mayHaveOpened(path, digest) {
			_ = s.markInstance(path, digest.Hex())
		}
	}
}

// mayHaveOpened is false if the instance at path verifies on access, and the object has neither changed since its creation nor passed.
func (s *Store) mayHaveOpened(path string, digest object.Digest) bool {
	var created, stat unix.Stat_t
	if unix.Stat(filepath.Join(path, OnAccessFile), &created) != nil || unix.Stat(s.GetObjectPath(digest), &stat) != nil {
		return true
	}
	recorded := s.readFingerprints()
	return stat.Ctim.Nano() >= created.Ctim.Nano() || recorded.isFileIgnored || recorded.contains(s.computeFingerprint(digest, &stat))
}

// MarkDamagedInstances records that the existing instances of the manifests that isAffected selects have a damaged layer.
func (s *Store) MarkDamagedInstances(isAffected func(root object.Digest) bool) error {
	paths, err := s.ListInstances()
	for _, path := range paths {
		if root, parseErr := parseInstanceManifest(path); parseErr == nil && isAffected(root) {
			err = errors.Join(err, s.markInstance(path, damagedSuffix))
		}
	}
	return err
}

// MarkRestartRequested records that the activation hook has been asked to replace damaged.
func (s *Store) MarkRestartRequested(damaged DamagedInstance) error {
	return s.markInstance(damaged.Path, restartedSuffix)
}

// ListDamagedInstances also removes the markers of ended instances. It costs two lookups if there is no marker.
func (s *Store) ListDamagedInstances(ctx context.Context) (damaged []DamagedInstance, err error) {
	markers, err := s.listMarkers(instanceDamageDirectory)
	if len(markers) == 0 {
		return nil, err
	}
	paths, err := s.ListInstances()
	if err != nil {
		return nil, err
	}
	suffixes := map[string][]string{}
	for _, marker := range markers {
		name, suffix, _ := strings.Cut(marker, ".")
		suffixes[name] = append(suffixes[name], suffix)
	}

	for _, path := range paths {
		own := suffixes[filepath.Base(path)]
		delete(suffixes, filepath.Base(path))
		root, parseErr := parseInstanceManifest(path)
		if parseErr == nil && len(own) > 0 && (slices.Contains(own, damagedSuffix) || s.resolveObjectMarkers(ctx, path, root, own)) {
			damaged = append(damaged, DamagedInstance{Path: path, Manifest: root, IsRestartRequested: slices.Contains(own, restartedSuffix)})
		}
	}
	invisibleNames, err := s.PruneMemoryMarkers()
	for name, own := range suffixes {
		if err == nil && !slices.Contains(invisibleNames, name) {
			s.removeInstanceMarkers(name, own)
		}
	}
	return damaged, errors.Join(err, ctx.Err())
}

// resolveObjectMarkers reports whether the manifest root has an object that one of suffixes names. It leaves the markers while a
// page is unreadable, which makes the image damaged anyway.
func (s *Store) resolveObjectMarkers(ctx context.Context, path string, root object.Digest, suffixes []string) (isDamaged bool) {
	isMarked := map[object.Digest]bool{}
	for _, suffix := range suffixes {
		if digest, err := parseHexDigest(suffix); err == nil {
			isMarked[digest] = true
		}
	}
	walker := manifest.Walker{Source: s, VisitObjects: func(_ context.Context, objects []object.Info) error {
		isDamaged = isDamaged || slices.ContainsFunc(objects, func(info object.Info) bool { return isMarked[info.Digest] })
		return nil
	}}
	if walker.Walk(ctx, root) == nil && (!isDamaged || s.markInstance(path, damagedSuffix) == nil) {
		s.removeInstanceMarkers(filepath.Base(path), slices.DeleteFunc(slices.Clone(suffixes), func(suffix string) bool { return suffix == restartedSuffix }))
	}
	return isDamaged
}

func (s *Store) removeInstanceMarkers(name string, suffixes []string) {
	for _, suffix := range suffixes {
		_ = s.removeMarkers(instanceDamageDirectory, name+"."+suffix) // The next listing repeats it.
	}
}
