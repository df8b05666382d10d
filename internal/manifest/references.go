package manifest

import (
	"context"

	"github.com/wisp-registry/wisp/internal/object"
)

// ReadReferences returns the pages and the other objects that one page references directly. It is for callers that,
// unlike a Walker, continue past an unreadable page.
func ReadReferences(ctx context.Context, source object.Source, page object.Digest) (pages []object.Digest, objects []object.Info, err error) {
	var references pageReferences
	err = readPages(ctx, source, []object.Digest{page}, MaxPageSize, references.addPage)
	return references.pages, references.objects, err
}
