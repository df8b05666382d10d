package manifest

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	pageMagic         = "wisp"
	pageFormatVersion = 1

	// MaxPageSize limits a page of any kind. The config page is the largest.
	MaxPageSize = MaxConfigSize + 16
	// maxTreePageSize limits index, entry and mtime pages. It exceeds entryPageSplitSize plus the largest entry.
	maxTreePageSize = 512 << 10

	pageConcurrency = 16
	// decodeConcurrency limits the pages or chunks of one manifest that are decoded at once.
	decodeConcurrency = 8
	// A batch ends after pageBatchLength pages or pageBatchSize bytes.
	pageBatchLength, pageBatchSize = 512, 4 << 20
)

// pageKind identifies the body of a page. Its values are part of the stored format.
type pageKind int

const (
	kindVersion  pageKind = iota + 1
	kindRoot              // digests of the config page, the entry tree and the mtime tree
	kindIndex             // digests of the child pages
	kindConfig            // the OCI config
	kindEntries           // consecutive entries without their mtimes
	kindModTimes          // the mtimes of consecutive entries
)

func newPage(kind pageKind) wire.Writer {
	page := wire.Writer(pageMagic)
	page.WriteCount(pageFormatVersion)
	page.WriteCount(int(kind))
	return page
}

// parsePage returns the kind and the body of a page. An invalid header is recorded as the body's error.
func parsePage(data []byte) (pageKind, *wire.Reader) {
	body := wire.NewReader(data)
	if magic := body.ReadRaw(len(pageMagic)); string(magic) != pageMagic {
		body.SetError(fmt.Errorf("expected magic %q, actual %q", pageMagic, magic))
	}
	body.ReadFormatVersion(pageFormatVersion)
	return pageKind(body.ReadCount(int(kindModTimes))), body
}

func checkKind(body *wire.Reader, expected, actual pageKind) {
	if actual != expected {
		body.SetError(fmt.Errorf("expected page kind %d, actual %d", expected, actual))
	}
}

// readChildren reads the body of a root page or an index page.
func readChildren(body *wire.Reader) []object.Digest {
	children := []object.Digest{body.ReadDigest()}
	for body.Len() > 0 && len(children) < maxIndexPageLength {
		children = append(children, body.ReadDigest())
	}
	return children
}

// pageVisitor consumes the whole body of a page, and records format errors in it.
type pageVisitor func(kind pageKind, body *wire.Reader)

// readPages reads and verifies pages of at most maxSize bytes concurrently, and visits them in order.
func readPages(ctx context.Context, source object.Source, digests []object.Digest, maxSize int64, visit pageVisitor) error {
	for len(digests) > 0 {
		pages, err := readBatch(ctx, source, digests, maxSize)
		if err != nil {
			return fmt.Errorf("read manifest page: %w", err)
		}
		for index, page := range pages {
			kind, body := parsePage(page)
			visit(kind, body)
			if err := body.CheckEnd(); err != nil {
				return fmt.Errorf("%w: page %s: %w", ErrInvalid, digests[index], err)
			}
		}
		digests = digests[len(pages):]
	}
	return nil
}

// readBatch returns the first pages of digests. Batches are long, because on a busy node each waits for the scheduler.
func readBatch(ctx context.Context, source object.Source, digests []object.Digest, maxSize int64) ([][]byte, error) {
	pages := make([][]byte, min(len(digests), pageBatchLength))
	var startedCount, totalSize atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(len(pages), pageConcurrency) {
		group.Go(func() (err error) {
			for err == nil && totalSize.Load() < pageBatchSize {
				index := int(startedCount.Add(1)) - 1
				if err = ctx.Err(); err != nil || index >= len(pages) {
					break
				}
				pages[index], err = object.ReadAll(ctx, source, digests[index], maxSize)
				totalSize.Add(int64(len(pages[index])))
			}
			return err
		})
	}

	err := group.Wait()
	return pages[:min(len(pages), int(startedCount.Load()))], err
}
