package visibility

import "github.com/wisp-registry/wisp/internal/object"

// SetPages replaces the source of the manifests that a search reads.
func (x *Index) SetPages(pages object.Source) { x.pages = pages }
