package recipe

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sort"
	"sync"

	"github.com/wisp-registry/wisp/internal/base/sparse"
	"github.com/wisp-registry/wisp/internal/base/spool"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
)

// The content of a bundle is the bytes of its encoded items. It depends on no other bundle of its group, so the
// bundles of one file are decoded concurrently, or by other robots. Copied items are inserted afterwards, in order.

// ObtainContentFunc returns the content of the bundle with the given zero-based index, or nil to have it decoded
// as usual. It may call decode, which writes that content. It is called concurrently for a few bundles.
type ObtainContentFunc func(ctx context.Context, index int, decode func(io.Writer) error) (io.ReadCloser, error)

// pendingContent is a bundle whose content is being obtained. content and err are valid once isDone is closed.
type pendingContent struct {
	isDone chan struct{}
	// content is nil if the bundle is to be decoded straight to the output.
	content io.ReadCloser
	err     error
}

// startContent obtains the content of a bundle. The first bundle of a group needs no temporary file.
func (e *extractor) startContent(ctx context.Context, workers *sync.WaitGroup, group bundleGroup, offset int) *pendingContent {
	pending, index := &pendingContent{isDone: make(chan struct{})}, group.firstBundleIndex+offset
	spec := group.specs[offset].RemoveCopies()
	decode := func(output io.Writer) error { return e.decodeBundle(ctx, output, index, spec, e.source) }

	workers.Go(func() {
		defer close(pending.isDone)
		if len(spec.Items) == 0 {
			return
		}
		if e.obtainContent != nil {
			pending.content, pending.err = e.obtainContent(ctx, index, decode)
		}
		if pending.content != nil || pending.err != nil || offset == 0 || e.savesSpace {
			return
		}

		file, err := spool.CreateFile(e.spoolDirectory, func(file *os.File) error { return sparse.FillFile(file, decode) })
		if err == nil {
			pending.content = file
		} else if !errors.Is(err, ErrTruncated) { // Decoding straight to the output keeps the prefix.
			pending.err = err
		}
	})
	return pending
}

// decodeBundles writes the output of group to pipe. It pads the range of a bundle that cannot be decoded.
func (e *extractor) decodeBundles(ctx context.Context, pipe *groupPipe, group bundleGroup) error {
	var output io.Writer = pipe
	var source object.Source = e.source
	if len(group.repeatedExtents) > 0 {
		file, err := spool.CreateZeroed(e.spoolDirectory, group.outputSize)
		if err != nil {
			return err
		}
		defer file.Close()
		repeats := newRepeatSource(source, file, group.repeatedExtents)
		source, output = repeats, io.MultiWriter(repeats, output)
	}

	var workers sync.WaitGroup
	var queue []*pendingContent
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		workers.Wait()
		for _, pending := range queue {
			if pending.content != nil {
				pending.content.Close()
			}
		}
	}()

	for offset, spec := range group.specs {
		for next := offset + len(queue); next < min(offset+decodeConcurrency, len(group.specs)); next++ {
			queue = append(queue, e.startContent(ctx, &workers, group, next))
		}
		index, end, pending := group.firstBundleIndex+offset, pipe.writeOffset+spec.DecodedSize(), queue[0]
		queue = queue[1:]
		err := e.writeBundle(ctx, output, index, spec, source, pending)
		if err == nil {
			continue
		}

		if err = fmt.Errorf("bundle %d: %w", index, err); !errors.Is(err, object.ErrCorrupt) {
			return err
		}
		e.decodeErr.CompareAndSwap(nil, &err)
		if err := pipe.skipOutput(output, end); err != nil {
			return err
		}
	}
	return nil
}

func (e *extractor) writeBundle(ctx context.Context, output io.Writer, index int, spec bundle.Spec, source object.Source, pending *pendingContent) error {
	switch <-pending.isDone; {
	case pending.err != nil:
		return pending.err
	case pending.content == nil:
		return e.decodeBundle(ctx, output, index, spec, source)
	}
	defer pending.content.Close()
	return bundle.InsertCopies(ctx, output, pending.content, spec, source)
}

// DecodeContent writes the content of one bundle, apart from Apply. It fails if the bundle HasSiblingBase.
func (u *Update) DecodeContent(ctx context.Context, output io.Writer, index int, openBundle OpenBundleFunc, source object.Source) error {
	e := extractor{openBundle: openBundle, spoolDirectory: u.SpoolDirectory}
	return e.decodeBundle(ctx, output, index, u.GetSpec(index).RemoveCopies(), source)
}

// HasSiblingBase reports whether the content of a bundle depends on a file that earlier bundles yield.
func (u *Update) HasSiblingBase(index int) bool {
	return slices.ContainsFunc(bundle.ListBaseDigests([]bundle.Spec{u.GetSpec(index).RemoveCopies()}), u.IsSibling)
}

// IsSibling reports whether base stands for a file that a bundle yields.
func (u *Update) IsSibling(base object.Digest) bool {
	_, isSibling := u.siblingExtents[base]
	return isSibling
}

// GetSpec returns the items of the bundle with the given zero-based index.
func (u *Update) GetSpec(index int) bundle.Spec {
	group := u.groups[sort.Search(len(u.groups), func(groupIndex int) bool { return u.groups[groupIndex].firstBundleIndex > index })-1]
	return group.specs[index-group.firstBundleIndex]
}
