package window

import (
	"archive/zip"
	"cmp"
	_ "embed"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"time"
)

// zoneArchive is release 2026f of the IANA time zone database, which is in the public domain. scripts/update-time-zones.sh
// writes it. With a machine's own files, the nodes of a cluster would disagree.
//
//go:embed zoneinfo.zip
var zoneArchive string

var openZones = sync.OnceValues(func() (*zip.Reader, error) {
	return zip.NewReader(strings.NewReader(zoneArchive), int64(len(zoneArchive)))
})

// locations caches the results of loadLocation, which each download request needs.
var locations sync.Map

// CheckTimeZone refuses a new setting that is neither empty nor an IANA name.
func CheckTimeZone(name string) error {
	_, err := loadEmbeddedLocation(name)
	return err
}

func loadEmbeddedLocation(name string) (*time.Location, error) {
	zones, err := openZones()
	if err != nil {
		return nil, err
	}
	content, err := fs.ReadFile(zones, cmp.Or(name, "UTC"))
	if err != nil {
		return nil, fmt.Errorf("invalid time zone %.64q: expected an IANA name such as Europe/Berlin", name)
	}
	return time.LoadLocationFromTZData(name, content)
}

// loadLocation also reads the names of a machine's files, such as posix/Europe/Berlin, which releases up to 4 have stored.
func loadLocation(name string) (*time.Location, error) {
	if location, found := locations.Load(name); found {
		return location.(*time.Location), nil
	}
	location, err := loadEmbeddedLocation(name)
	if err != nil {
		if location, _ = time.LoadLocation(name); location == nil || location == time.Local {
			return nil, err
		}
	}
	locations.Store(name, location)
	return location, nil
}
