package recipe

import (
	"cmp"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
)

// Resources is what the searches of this package may use. Each field is optional.
type Resources struct {
	// Summaries requires a source that yields whole objects.
	Summaries *SummaryCache
	// SpoolDirectory holds unnamed temporary files. Empty means os.TempDir().
	SpoolDirectory string
	// Limits must be those of the encoder of the bundles. Zero means bundle.DefaultLimits.
	Limits bundle.Limits
	// ReportFallback is called, concurrently, with each failure or limit that makes the recipe's bundles larger.
	ReportFallback func(cause error)
	// skipsStreams means that no codec expands streams, so no search decompresses them.
	skipsStreams bool
}

// WrapSource returns a source with which the functions of this package use r.
func (r Resources) WrapSource(source object.Source) object.Source { return resourceSource{source, r} }

type resourceSource struct {
	object.Source
	resources Resources
}

// getResources returns the Resources of source, with Limits and ReportFallback set.
func getResources(source object.Source) Resources {
	wrapped, _ := source.(resourceSource)
	resources := wrapped.resources
	if resources.Limits = cmp.Or(resources.Limits, bundle.DefaultLimits); resources.ReportFallback == nil {
		resources.ReportFallback = func(error) {}
	}
	return resources
}

// skipStreams returns source with Resources.skipsStreams.
func skipStreams(source object.Source) object.Source {
	resources := getResources(source)
	resources.skipsStreams = true
	return resources.WrapSource(source)
}
