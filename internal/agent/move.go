package agent

// A robot shares every image that it holds with its site. This file keeps one that moves from carrying images to a site
// which may not read them.

import (
	"context"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// getMoveMarkerPath returns the file that exists from a move to a limited site until removeFormerSiteContent has finished.
func getMoveMarkerPath(dataDirectory string) string {
	return filepath.Join(getStateDirectory(dataDirectory), "moved")
}

// describeHoldings returns zero for a robot that is not enrolled or has no store.
func (i *identity) describeHoldings(dataDirectory string) (protocol.Holdings, error) {
	imageStore, err := store.OpenExisting(dataDirectory)
	if !i.isEnrolled() || err != nil { // A store without a readable state has no references.
		return protocol.Holdings{}, nil
	}
	references, err := imageStore.ListReferences()
	var repositories []string
	for name := range references {
		if reference, err := protocol.ParseReference(name); err == nil {
			repositories = append(repositories, reference.Repository)
		}
	}
	slices.Sort(repositories)
	return protocol.Holdings{Site: i.Enrollment.Site, Repositories: slices.Compact(repositories)}, err
}

// recordMove writes the marker if enrollment moves the robot to a site with limited access. Call it before storing enrollment.
func (i *identity) recordMove(dataDirectory string, enrollment protocol.Enrollment) error {
	if !i.isEnrolled() || i.Enrollment.Site == enrollment.Site {
		return nil
	}
	certificate, err := x509.ParseCertificate(enrollment.Certificate)
	if err != nil || len(certificate.Subject.Organization) == 0 {
		return err
	}
	return durable.WriteFile(getMoveMarkerPath(dataDirectory), nil, 0o600)
}

// removeFormerSiteContent deletes, after recordMove, the older images and the downloads, whose repositories are unknown.
// No component of the robot may run yet.
func removeFormerSiteContent(ctx context.Context, dataDirectory string, imageStore *store.Store) error {
	markerPath := getMoveMarkerPath(dataDirectory)
	if _, err := os.Stat(markerPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, err := imageStore.RemoveOlderImages(ctx); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(getStateDirectory(dataDirectory), transferDirectory)); err != nil {
		return err
	}
	return os.Remove(markerPath)
}
