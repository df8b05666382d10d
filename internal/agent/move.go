package agent

// A robot shares every image that it holds with its site. This file keeps one that moves from carrying images to a site
// which may not read them.

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var errFormerImageInUse = errors.New("an image without a reference is still in use, and the robot's new site may not read it: " +
	"stop its containers and unmount it; with containerd, remove its containers while the agent runs")

// unknownSite replaces the site's name of a store that has been enrolled, and may now hold images from elsewhere. It is no valid name.
const unknownSite = "?"

// getMoveMarkerPath returns the file with the former site's name, which exists from a move to a limited site until removeFormerSiteContent has finished.
func getMoveMarkerPath(dataDirectory string) string {
	return filepath.Join(getStateDirectory(dataDirectory), "moved")
}

// getSiteNamePath returns the file with the formatSiteName of the only site whose images the store holds. It outlasts the identity.
func getSiteNamePath(dataDirectory string) string {
	return filepath.Join(getStateDirectory(dataDirectory), "site")
}

func formatSiteName(enrollment protocol.Enrollment) string {
	return enrollment.Trust.ClusterID + "/" + enrollment.Site
}

func readSiteName(dataDirectory string) string {
	stored, _ := os.ReadFile(getSiteNamePath(dataDirectory)) // Without the file, the site is unknown.
	return strings.ToValidUTF8(string(stored), "")
}

// recordSiteName replaces a stored name with unknownSite if enrolled is nil, because a standalone robot may pull any image. It may
// fail silently, as on a full disk. A later enrollment without the identity then counts as a move.
func recordSiteName(dataDirectory string, enrolled *identity) {
	stored, name := readSiteName(dataDirectory), "/"+unknownSite
	if enrolled != nil {
		name = formatSiteName(enrolled.Enrollment)
	}
	if stored == name || (stored == "" && enrolled == nil) {
		return
	}
	_ = os.Remove(getSiteNamePath(dataDirectory))
	_ = durable.WriteFile(getSiteNamePath(dataDirectory), []byte(name), 0o600)
}

// readSitePatterns returns those in the certificate of enrollment, which has none at a site without limits.
func readSitePatterns(enrollment protocol.Enrollment) (protocol.RepositoryPatterns, error) {
	certificate, err := x509.ParseCertificate(enrollment.Certificate)
	if err != nil {
		return nil, err
	}
	return certificate.Subject.Organization, nil
}

// describeHoldings has no site for a store that has never been enrolled.
func (i *identity) describeHoldings(dataDirectory string) (protocol.Holdings, error) {
	_, storedSite, _ := strings.Cut(readSiteName(dataDirectory), "/")
	site := cmp.Or(i.Enrollment.Site, storedSite)
	imageStore, err := store.OpenExisting(dataDirectory)
	if err != nil { // A store without a readable state has no references.
		return protocol.Holdings{Site: site}, nil
	}
	references, err := imageStore.ListReferences()
	var repositories []string
	for name := range references {
		if reference, err := protocol.ParseReference(name); err == nil {
			repositories = append(repositories, reference.Repository)
		}
	}
	slices.Sort(repositories)
	hasSiteData := slices.ContainsFunc(repositories, protocol.IsSiteData)
	return protocol.Holdings{Site: site, Repositories: slices.DeleteFunc(slices.Compact(repositories), protocol.IsSiteData), HasSiteData: hasSiteData}, err
}

// recordMove writes the marker if enrollment takes a robot with holdings to a site with limited access. Call it before storing
// enrollment. It repeats the registry's check, which nodes of release 3 lack.
func (i *identity) recordMove(dataDirectory string, holdings protocol.Holdings, enrollment protocol.Enrollment) error {
	if !i.isEnrolled() && holdings.Site == enrollment.Site && readSiteName(dataDirectory) != formatSiteName(enrollment) {
		holdings.Site = unknownSite // It is a site of another registry.
	}
	if holdings.Site == enrollment.Site {
		return nil
	}
	patterns, err := readSitePatterns(enrollment)
	isUnlimited := len(patterns) == 0 && (!enrollment.HasSiteData || holdings.Site == "")
	if err != nil || isUnlimited {
		return err
	}
	if err := holdings.CheckMove(enrollment.Site, patterns); err != nil {
		return err
	}
	if _, err := os.Stat(getMoveMarkerPath(dataDirectory)); err == nil { // The images are still those from before an unfinished move.
		return nil
	}
	return durable.WriteFile(getMoveMarkerPath(dataDirectory), []byte(holdings.Site), 0o600)
}

// isMoveCancelled reports whether enrolled is at a site without limits, or is back at formerSite, from which an unfinished move began.
func isMoveCancelled(dataDirectory string, enrolled *identity, formerSite string) bool {
	if enrolled == nil {
		return false
	}
	patterns, err := readSitePatterns(enrolled.Enrollment)
	hasReturned := formerSite == enrolled.Enrollment.Site && readSiteName(dataDirectory) == formatSiteName(enrolled.Enrollment)
	return hasReturned || (err == nil && len(patterns) == 0 && !enrolled.Enrollment.HasSiteData)
}

// removeFormerSiteContent deletes, after recordMove, the older images and the downloads, whose repositories are unknown.
// No component of the robot may run yet.
func removeFormerSiteContent(ctx context.Context, dataDirectory string, enrolled *identity, imageStore *store.Store) error {
	markerPath := getMoveMarkerPath(dataDirectory)
	formerSite, err := os.ReadFile(markerPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if isMoveCancelled(dataDirectory, enrolled, string(formerSite)) {
		return os.Remove(markerPath)
	}
	if enrolled != nil {
		site := enrolled.Enrollment.Site
		if string(formerSite) == unknownSite { // Data under the site's name may be that of another registry.
			site = unknownSite
		}
		if err := removeForeignSiteData(ctx, dataDirectory, site, imageStore); err != nil {
			return err
		}
	}
	if len(formerSite) > 0 { // What a robot has adopted before its first enrollment is meant for its site.
		if err := imageStore.ReleaseAdoptedImages(); err != nil {
			return err
		}
	}
	if _, err := imageStore.Collect(ctx, store.CollectOptions{EvictsAll: true, DiscardsUnreferenced: true, DiscardsUnlisted: true}); err != nil {
		return err
	}
	if isInUse, err := imageStore.HasUnreferencedImage(); err != nil || isInUse {
		return cmp.Or(err, errFormerImageInUse)
	}
	if err := os.RemoveAll(filepath.Join(getStateDirectory(dataDirectory), transferDirectory)); err != nil {
		return err
	}
	return os.Remove(markerPath)
}
