package dockerimport

import (
	"context"
	"errors"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// archiveCheckInterval separates the attempts of restoreArchives, each of which loads the manifests.
const archiveCheckInterval = 10 * time.Minute

// errNoRoomForArchives reports that only a layer on a base without its archive would fit.
var errNoRoomForArchives = errors.New(`"docker save" omits a layer of this image until there is space to import it again`)

// restoreArchives imports each of images again if "docker save" would omit one of its layers, as after an update by
// release 2 in Docker's containerd store. The image starts in any case. It requires importMutex.
func (i *Importer) restoreArchives(ctx context.Context, images []store.Image) {
	if time.Now().Before(i.nextArchiveCheck) {
		return
	}
	i.nextArchiveCheck = time.Now().Add(archiveCheckInterval)
	location, _ := i.engine.getStorage(ctx) // After a failure, no store is known.
	for _, image := range images {
		if location.containerd.Directory == "" || location.containerd.isSavable(i.state.Load().Images[image.Manifest]) {
			continue
		}
		if err := i.importImage(ctx, image, true); err != nil {
			i.config.Logger.Warn("cannot restore the archive of an imported layer", "reference", image.Reference, "error", err)
		}
	}
}
