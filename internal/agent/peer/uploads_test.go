package peer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestUploadIsExclusiveUntilItEndsOrExpires(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var table uploadTable
		requireUpload := func(digest object.Digest, expectsRefusal bool) func() {
			finish, err := table.beginUpload([]object.Digest{digest})
			require.Equal(t, expectsRefusal, protocol.HasCode(err, protocol.CodeOverloaded))
			return finish
		}
		finishHung := requireUpload(object.Digest{1}, false)
		requireUpload(object.Digest{1}, true)
		requireUpload(object.Digest{2}, false)
		time.Sleep(exclusivePeriod)
		finishNext := requireUpload(object.Digest{1}, false)
		finishHung()
		requireUpload(object.Digest{1}, true)
		finishNext()
		requireUpload(object.Digest{1}, false)
	})
}
