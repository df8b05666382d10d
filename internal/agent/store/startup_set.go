package store

import (
	"os"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

// A start-up set lists the objects that an application has accessed at its latest start, in that order. Its file is an array of
// digests. It is only a hint, so every error is ignored.
const (
	startupSetPrefix   = "startup."
	maxStartupSetCount = 32
)

// ReadStartupSet returns the set that WriteStartupSet has stored for key, or nil.
func (v *AccessVerifier) ReadStartupSet(key object.Digest) (digests []object.Digest) {
	const digestSize = len(object.Digest{})
	content, _ := os.ReadFile(v.store.getPath(startupSetPrefix + key.Hex()))
	for ; len(content) >= digestSize; content = content[digestSize:] {
		digests = append(digests, object.Digest(content))
	}
	return digests
}

// WriteStartupSet replaces the set of key, and removes the oldest others beyond maxStartupSetCount.
func (v *AccessVerifier) WriteStartupSet(key object.Digest, digests []object.Digest) {
	var content []byte
	for _, digest := range digests {
		content = append(content, digest[:]...)
	}
	ownName := startupSetPrefix + key.Hex()
	_ = os.WriteFile(v.store.getPath(ownName), content, sharedFileMode)

	names, _ := v.store.listNames(".")
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, startupSetPrefix) || name == ownName })
	if len(names) < maxStartupSetCount {
		return
	}
	modTimes := map[string]time.Time{}
	for _, name := range names {
		if info, err := os.Stat(v.store.getPath(name)); err == nil {
			modTimes[name] = info.ModTime()
		}
	}
	slices.SortFunc(names, func(left, right string) int { return modTimes[right].Compare(modTimes[left]) })
	_ = v.store.removeEntries(".", names[maxStartupSetCount-1:])
}
