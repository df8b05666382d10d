package rollout

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// SiteIndex is the position of a scope in the Directory: of a site's name or a robot's ID.
type SiteIndex uint32

// Directory numbers the sites and robots that any tag has selected or pinned, so that the registry stores each name once. It has
// the site of each of its robots. An index is never reassigned. A Directory is immutable, and its zero value is empty.
type Directory struct {
	names   []string
	indexes map[string]SiteIndex
	// parents has the site of each robot, and noSite for each site.
	parents []SiteIndex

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
	extended.parents = slices.Grow(slices.Clone(d.parents), len(names))
	for _, name := range names {
		parent := noSite
		if protocol.IsRobotID(name) {
			parent = extended.indexes[protocol.GetScopeSite(name)]
		}
		extended.parents = append(extended.parents, parent)
	}
	return extended
}

// getParent returns the site of a robot, and noSite for any other index.
func (d *Directory) getParent(index SiteIndex) SiteIndex {
	if uint64(index) < uint64(len(d.parents)) {
		return d.parents[index]
	}
	return noSite
}

// ListNamesAfter returns the names that d has in addition to earlier, from which it descends.
func (d *Directory) ListNamesAfter(earlier *Directory) []string { return d.names[len(earlier.names):] }

// addSites returns d followed by the scopes of rollout that it lacks.
func (d *Directory) addSites(rollout protocol.Rollout) *Directory {
	var missing []string
	for _, name := range slices.Concat(rollout.Sites, rollout.ReachedSites, rollout.Robots, slices.Collect(maps.Keys(rollout.Pins)), slices.Collect(maps.Keys(rollout.FailedKeys))) {
		if _, found := d.indexes[name]; !found {
			missing = append(missing, name, protocol.GetScopeSite(name))
		}
	}
	missing = slices.DeleteFunc(missing, func(name string) bool {
		_, found := d.indexes[name]
		return found
	})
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

// listNames returns the sorted names of the sites among scopes, and the sorted IDs of the robots.
func (d *Directory) listNames(scopes IndexSet[SiteIndex]) (sites, robots []string) {
	if scopes.IsZero() {
		return nil, nil
	}
	d.sortOnce.Do(func() {
		d.sortedIndexes = slices.SortedFunc(maps.Values(d.indexes), func(left, right SiteIndex) int { return cmp.Compare(d.names[left], d.names[right]) })
	})
	for _, index := range d.sortedIndexes {
		switch {
		case !scopes.hasIndex(index):
		case d.parents[index] == noSite:
			sites = append(sites, d.names[index])
		default:
			robots = append(robots, d.names[index])
		}
	}
	return sites, robots
}
