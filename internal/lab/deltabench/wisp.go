package deltabench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// WispDetails describes Wisp's result.
type WispDetails struct {
	// RecipeBytes is the metadata's share of the update.
	RecipeBytes int64 `json:"recipe_bytes"`
	// DecodedBytes is the size of the files that the bundles yield.
	DecodedBytes int64 `json:"decoded_bytes"`
	// EncodeSeconds and DecodeSeconds are CPU times.
	EncodeSeconds float64 `json:"encode_seconds"`
	DecodeSeconds float64 `json:"decode_seconds"`
}

// measureWisp returns the size of the recipe and bundles for current, after applying them as a robot would.
func measureWisp(ctx context.Context, current pair, options Options) (size int64, details WispDetails, err error) {
	startTime, codecs := getCPUTime(), bundle.ListCodecs(options.PrefersBytes)
	update, err := recipe.Build(ctx, current.objects, current.new.Manifest, []*manifest.Manifest{current.old.Manifest}, nil, codecs)
	if err != nil {
		return 0, details, err
	}
	var encodedRecipe []byte
	bundles := make([]bytes.Buffer, len(update.Bundles))
	var group errgroup.Group
	group.SetLimit(options.JobCount)
	group.Go(func() (err error) {
		encodedRecipe, err = update.Encode()
		return err
	})
	for index, spec := range update.Bundles {
		details.DecodedBytes += spec.DecodedSize()
		group.Go(func() error {
			_, err := bundle.Encode(ctx, &bundles[index], spec, current.objects, codecs)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return 0, details, err
	}
	encodedTime := getCPUTime()
	if err := applyUpdate(ctx, current, encodedRecipe, update.Bases, bundles); err != nil {
		return 0, details, fmt.Errorf("apply update: %w", err)
	}
	details.EncodeSeconds, details.DecodeSeconds = (encodedTime - startTime).Seconds(), (getCPUTime() - encodedTime).Seconds()
	details.RecipeBytes = int64(len(encodedRecipe))
	for _, encoded := range bundles {
		size += int64(encoded.Len())
	}
	return size + details.RecipeBytes, details, nil
}

// applyUpdate decodes an update from the old image's files alone. The root digest verifies every decoded file.
func applyUpdate(ctx context.Context, current pair, encodedRecipe []byte, bases []*manifest.Manifest, bundles []bytes.Buffer) error {
	update, err := recipe.Decode(encodedRecipe, current.new.root, bases)
	if err != nil {
		return err
	}
	for _, reused := range update.ReusedObjects() {
		if !current.old.digests[reused.Digest] {
			return fmt.Errorf("reused object %s: %w", reused.Digest, object.ErrNotFound)
		}
	}
	openBundle := func(_ context.Context, index int) (io.ReadCloser, error) {
		return object.NewBytesReader(bundles[index].Bytes()), nil
	}
	_, err = update.Apply(ctx, openBundle, oldImageSource{current}, new(object.MemoryStore))
	return err
}

// oldImageSource is an object.Source of the old image's files.
type oldImageSource struct{ pair }

func (s oldImageSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	if !s.old.digests[digest] {
		return nil, fmt.Errorf("base %s: %w", digest, object.ErrNotFound)
	}
	return s.objects.OpenObject(ctx, digest)
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
