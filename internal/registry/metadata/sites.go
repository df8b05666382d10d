package metadata

import (
	"context"
	"slices"
)

// ListRobotNames returns, for each site with a token that is not revoked, the sorted names of such robots.
func (s *Store) ListRobotNames(ctx context.Context) (map[string][]string, error) {
	err := s.tokenMirror.Sync(ctx)
	namesBySite := map[string][]string{}
	for _, record := range s.tokenMirror.List() {
		if info := record.Value.Info; info.Site != "" && !info.IsRevoked {
			namesBySite[info.Site] = append(namesBySite[info.Site], info.Robot)
		}
	}
	for site, names := range namesBySite {
		slices.Sort(names)
		namesBySite[site] = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
	}
	return namesBySite, err
}
