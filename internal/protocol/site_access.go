package protocol

import (
	"slices"
	"strings"
)

// ChangeSiteAccess returns the patterns of a site, or the default ones, after the change, which may be empty.
var ChangeSiteAccess = NewRoute[SiteAccessChange, SiteAccess]("site/access", ScopeAdmin).WithRequestIDHeader()

// SiteAccess states what every robot and site token of one site can read.
type SiteAccess struct {
	Repositories RepositoryPatterns `cbor:"1,keyasint,omitempty"`
	// Version is 0 until an operator has stated Repositories. Each change raises it, also above those that a restore has lost.
	Version uint64 `cbor:"2,keyasint,omitempty"`
}

// SiteAccessChange replaces the patterns of Site, unless Repositories is empty. All repositories are stated as "*".
type SiteAccessChange struct {
	// Site is empty for the patterns that new sites get.
	Site         string             `cbor:"1,keyasint,omitempty"`
	Repositories RepositoryPatterns `cbor:"2,keyasint,omitempty"`
}

// Holdings lets the registry refuse a robot that would carry images to a site which may not read them.
type Holdings struct {
	// Site is that of the robot's present enrollment, or empty.
	Site string `cbor:"1,keyasint"`
	// Repositories are those of the robot's references.
	Repositories []string `cbor:"2,keyasint,omitempty"`
	// HasSiteData reports references to site data. Repositories omits them, because a move removes them. It is not sent.
	HasSiteData bool `cbor:"-"`
}

// CheckMove fails with CodeConflict if site, whose patterns are given, is not h.Site and may not read all of h.Repositories.
func (h Holdings) CheckMove(site string, patterns RepositoryPatterns) error {
	foreign := slices.DeleteFunc(slices.Clone(h.Repositories), patterns.Allows)
	if site == h.Site || len(foreign) == 0 {
		return nil
	}
	return Errorf(CodeConflict, `the robot holds images of %.500q, but site %s allows only the repositories %s, and its robots would get those images: `+
		`run "wisp remove" for their references, or let the site read them with "wisp site access"`, strings.Join(foreign, ", "), site, patterns)
}
