package protocol

import (
	"encoding/hex"
	"regexp"
	"slices"
	"strings"
)

// The data of one site is an ordinary repository, named SiteDataPrefix + SITE + "/" + NAME. So each site has its own tags,
// history and retention, and no record lists sites. Releases 1 to 3 can decode such a name, and their agents relay it.

// SiteDataPrefix starts the repository of all site data. Only a pattern that starts with it too matches such a repository.
const SiteDataPrefix = "wisp-site/"

const (
	// everySite replaces the site in a pattern.
	everySite = "*"
	// encodedSitePrefix precedes the hexadecimal form of a site's name. plainSitePattern does not match it.
	encodedSitePrefix = "hex__"
)

var plainSitePattern = regexp.MustCompile(`^[a-z0-9]+(([._]|-+)[a-z0-9]+)*$`)

// PrepareSiteData must succeed before any content of site data is uploaded. It fails unless the site exists and every node
// hides site data from other sites.
var PrepareSiteData = NewRoute[SiteDataRequest, SiteDataResponse]("push/site-data", ScopePush)

// SiteDataRequest names the repository of one site's data.
type SiteDataRequest struct {
	Repository string `cbor:"1,keyasint"`
}

// SiteDataResponse answers a SiteDataRequest.
type SiteDataResponse struct {
	// IsUnreadable reports that the site's patterns exclude the repository. Release 4 omits it.
	IsUnreadable bool `cbor:"1,keyasint,omitempty"`
}

// IsSiteData reports whether repository, or a pattern, starts with SiteDataPrefix.
func IsSiteData(repository string) bool { return strings.HasPrefix(repository, SiteDataPrefix) }

// formatSitePrefix returns the start of the repositories of site. Different sites have different prefixes.
func formatSitePrefix(site string) string {
	if !plainSitePattern.MatchString(site) {
		site = encodedSitePrefix + hex.EncodeToString([]byte(site))
	}
	return SiteDataPrefix + site + "/"
}

// SelectSiteData returns the reference to the data that site has under the name r.
func (r Reference) SelectSiteData(site string) (Reference, error) {
	if IsSiteData(r.Repository) {
		return Reference{}, Errorf(CodeInvalid, "invalid name of site data %q: omit %sSITE/", r, SiteDataPrefix)
	}
	if err := ValidateName("site", site); err != nil {
		return Reference{}, err
	}
	r.Repository = formatSitePrefix(site) + r.Repository
	return r, ValidateRepository(r.Repository)
}

// SplitSiteData returns the arguments of the SelectSiteData whose result has repository.
func SplitSiteData(repository string) (site, name string, found bool) {
	site, name, _ = strings.Cut(strings.TrimPrefix(repository, SiteDataPrefix), "/")
	if encoded, isEncoded := strings.CutPrefix(site, encodedSitePrefix); isEncoded {
		decoded, _ := hex.DecodeString(encoded) // The comparison with repository detects an error.
		site = string(decoded)
	}
	selected, err := Reference{Repository: name}.SelectSiteData(site)
	if err != nil || selected.Repository != repository {
		return "", "", false
	}
	return site, name, true
}

// matchesSiteData is matchesPattern for a repository, or a pattern, that starts with SiteDataPrefix.
func matchesSiteData(pattern, repository string) bool {
	if namePattern, isForEverySite := strings.CutPrefix(pattern, SiteDataPrefix+everySite+"/"); isForEverySite {
		_, name, found := strings.Cut(strings.TrimPrefix(repository, SiteDataPrefix), "/")
		return found && matchesPattern(namePattern, name)
	}
	return IsSiteData(pattern) && matchesPattern(pattern, repository)
}

// ApplySiteData returns the patterns that apply to a token whose stated patterns are p, in a registry with site data. A site
// gets its own data under the names that p allows, and a push token that of every site. A pull token gets only the site data
// that p names in full.
func (p RepositoryPatterns) ApplySiteData(scope Scope, site string) RepositoryPatterns {
	switch {
	case site != "":
		prefix := formatSitePrefix(site)
		own := slices.DeleteFunc(slices.Clone(RepositoryPatterns(p.List())), func(pattern string) bool { return IsSiteData(pattern) && !strings.HasPrefix(pattern, prefix) })
		if len(own) == 0 {
			return RepositoryPatterns{prefix} // It matches no repository, whereas the empty list would allow all.
		}
		return own.addPrefixed(prefix)
	case scope == ScopePull:
		return p.List()
	case scope == ScopePush:
		return p.addPrefixed(SiteDataPrefix + everySite + "/")
	default:
		return p
	}
}

func (p RepositoryPatterns) addPrefixed(prefix string) RepositoryPatterns {
	extended := slices.Clip(p)
	for _, pattern := range p {
		if !IsSiteData(pattern) {
			extended = append(extended, prefix+pattern)
		}
	}
	return extended
}

// RemoveSiteData returns the patterns of p that match no site data. It returns p if that has no others.
func (p RepositoryPatterns) RemoveSiteData() RepositoryPatterns {
	if shared := slices.DeleteFunc(slices.Clone(p), IsSiteData); len(shared) > 0 {
		return shared
	}
	return p
}
