package rollout

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// SiteIndex is the position of a site's name in the Directory.
type SiteIndex uint32

// Directory numbers the sites that any tag has selected or pinned, so that the registry stores each name once. An index
// is never reassigned. A Directory is immutable, and its zero value is empty.
type Directory struct {
	names   []string
	indexes map[string]SiteIndex

	sortOnce sync.Once
	// sortedIndexes is ordered by name.
	sortedIndexes []SiteIndex
}

// AppendNames returns d followed by names, which must be distinct and not in d.
func (d *Directory) AppendNames(names []string) *Directory {
	if len(names) == 0 {
		return d
	}
	extended := &Directory{names: slices.Concat(d.names, names), indexes: make(map[string]SiteIndex, len(d.names)+len(names))}
	maps.Copy(extended.indexes, d.indexes)
	for offset, name := range names {
		extended.indexes[name] = SiteIndex(len(d.names) + offset)
	}
	return extended
}

// ListNamesAfter returns the names that d has in addition to earlier, from which it descends.
func (d *Directory) ListNamesAfter(earlier *Directory) []string { return d.names[len(earlier.names):] }

// addSites returns d followed by the sites of rollout that it lacks.
func (d *Directory) addSites(rollout protocol.Rollout) *Directory {
	var missing []string
	for _, name := range slices.Concat(rollout.Sites, rollout.ReachedSites, slices.Collect(maps.Keys(rollout.Pins)), slices.Collect(maps.Keys(rollout.FailedKeys))) {
		if _, found := d.indexes[name]; !found {
			missing = append(missing, name)
		}
	}
	slices.Sort(missing)
	return d.AppendNames(slices.Compact(missing))
}

// findSites returns the indexes of those of names that d has.
func (d *Directory) findSites(names []string) (sites IndexSet[SiteIndex]) {
	for _, name := range names {
		if site, found := d.indexes[name]; found {
			sites.addIndex(site)
		}
	}
	return sites
}

// listNames returns the sorted names of sites.
func (d *Directory) listNames(sites IndexSet[SiteIndex]) (names []string) {
	if sites.IsZero() {
		return nil
	}
	d.sortOnce.Do(func() {
		d.sortedIndexes = slices.SortedFunc(maps.Values(d.indexes), func(left, right SiteIndex) int { return cmp.Compare(d.names[left], d.names[right]) })
	})
	for _, site := range d.sortedIndexes {
		if sites.hasIndex(site) {
			names = append(names, d.names[site])
		}
	}
	return names
}
