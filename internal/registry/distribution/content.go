package distribution

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/layerrecipe"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// openContent returns a reader of the content of a record, and does no I/O. It is not safe for concurrent use.
func (s *Service) openContent(ctx context.Context, key string, value record) io.ReadSeekCloser {
	return object.Concatenate(object.Extents{value.Content.Size}, func(int) (io.ReaderAt, error) {
		return &contentReader{ctx: ctx, service: s, key: key, value: value}, nil
	})
}

// contentReader continues in the recipe if a collection replaces the parts during a download.
type contentReader struct {
	ctx     context.Context
	service *Service
	key     string
	value   record
	opened  io.ReadSeekCloser
}

func (r *contentReader) ReadAt(buffer []byte, offset int64) (int, error) {
	for {
		count, err := r.readStoredForm(buffer, offset)
		if !packstore.IsDataLoss(err) {
			return count, err
		}
		current, recordErr := r.service.getRecord(r.ctx, r.key)
		if recordErr != nil {
			return count, recordErr
		}
		if hasSameObjects(current.Value, r.value) {
			r.service.Logger.Error("OCI content is unreadable: run wisp fsck, and push it again", "key", r.key, "error", err)
			return count, errors.Join(newUnknownError(r.key), err)
		}
		if err := r.Close(); err != nil {
			return count, err
		}
		r.value, r.opened = current.Value, nil
	}
}

func (r *contentReader) readStoredForm(buffer []byte, offset int64) (count int, err error) {
	if r.opened == nil && r.value.Recipe.IsZero() {
		r.opened = r.service.openParts(r.ctx, r.value.Parts)
	} else if r.opened == nil {
		if r.opened, err = layerrecipe.Open(r.ctx, r.service.Packs, r.value.Recipe); err != nil {
			return 0, err
		}
	}
	if _, err := r.opened.Seek(offset, io.SeekStart); err != nil {
		return 0, err
	}
	return io.ReadFull(r.opened, buffer)
}

func (r *contentReader) Close() error {
	if r.opened == nil {
		return nil
	}
	return r.opened.Close()
}

func (s *Service) openParts(ctx context.Context, parts []object.Info) io.ReadSeekCloser {
	var extents object.Extents
	for _, part := range parts {
		extents.AddPart(part.Size)
	}
	return object.Concatenate(extents, func(index int) (io.ReaderAt, error) { return s.Packs.OpenObject(ctx, parts[index].Digest) })
}

// listObjects returns the objects that the content of records needs, possibly with duplicates.
func (s *Service) listObjects(ctx context.Context, records closure) ([]object.Digest, error) {
	lister := layerrecipe.Lister{Source: s.Packs}
	for _, value := range records {
		if err := value.addObjects(ctx, &lister); err != nil {
			return nil, err
		}
	}
	return lister.Objects, nil
}

func (r *record) addObjects(ctx context.Context, lister *layerrecipe.Lister) error {
	if !r.Recipe.IsZero() {
		return lister.AddRecipe(ctx, r.Recipe)
	}
	lister.Objects = append(lister.Objects, object.ListDigests(r.Parts)...)
	return nil
}

// checkIntact reports key as unknown if content of records is lost, so that a push repairs it.
func (s *Service) checkIntact(ctx context.Context, key string, records closure) error {
	for {
		digests, err := s.listObjects(ctx, records)
		if err == nil {
			err = s.Packs.CheckReadable(ctx, digests)
		}
		if !packstore.IsDataLoss(err) {
			return err
		}
		// A collection may have replaced a layer with its recipe.
		current, err := s.loadRecords(ctx, records.listKeys())
		if err != nil || maps.EqualFunc(records, current, hasSameObjects) {
			return cmp.Or(err, newUnknownError(key))
		}
		records = current
	}
}

// confirmObjects is packstore.Store.Confirm, but copies an object of a condemned pack to writer, instead of waiting
// for the collection to do so. Only unreadable objects are missing from the result.
func (s *Service) confirmObjects(ctx context.Context, digests []object.Digest, writer *packstore.Writer) (packstore.Confirmation, error) {
	for range maxCommitAttempts {
		confirmation, err := s.Packs.Confirm(ctx, digests)
		if err != nil {
			return confirmation, err
		}
		copyCount := 0
		for _, digest := range slices.Compact(slices.SortedFunc(slices.Values(confirmation.Missing), object.Digest.Compare)) {
			if err := s.copyObject(ctx, digest, writer); err == nil {
				copyCount++
			} else if !packstore.IsDataLoss(err) {
				return confirmation, err
			}
		}
		if copyCount == 0 {
			return confirmation, nil
		}
		if err := writer.Commit(ctx); err != nil {
			return confirmation, err
		}
	}
	return packstore.Confirmation{}, protocol.Errorf(protocol.CodeUnavailable, "objects are still in condemned packs after %d attempts", maxCommitAttempts)
}

func (s *Service) copyObject(ctx context.Context, digest object.Digest, writer *packstore.Writer) error {
	content, err := s.Packs.OpenObject(ctx, digest)
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = writer.PutObject(ctx, content)
	return err
}
