package updater

import (
	"context"
	"sync"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

// maxStubSize bounds the space that a file and its share of the directories take in a layer.
const maxStubSize = 4 << 10

// layerPreparation builds the root filesystem's layers of an image while its files are written.
type layerPreparation struct {
	// start begins the work, unless it has begun. All pages of the image must be readable.
	start   func()
	running sync.WaitGroup
	release func()
}

func (i *installation) newLayerPreparation(ctx context.Context, output *workspace) *layerPreparation {
	p := &layerPreparation{release: func() {}}
	p.start = sync.OnceFunc(func() {
		if i.config.Runtimes != nil && !i.target.isOnlyHeld {
			p.running.Go(func() { p.release = i.config.Runtimes.PrepareLayers(ctx, i.getStoreImage(), output) })
		}
	})
	return p
}

// hasSpaceForLayers reports whether the layers can precede files, which is all files of the image, without taking their space.
func (i *installation) hasSpaceForLayers(files []object.Info) bool {
	space := computeObjectSpace(files, nil)
	return i.store.CheckSpace(store.SpaceRequest{Required: space.Add(store.Space{Bytes: space.Inodes * maxStubSize})}) == nil
}

// Close waits for the work. The layers remain only if the image has become ready.
func (p *layerPreparation) Close() {
	p.running.Wait()
	p.release()
}
