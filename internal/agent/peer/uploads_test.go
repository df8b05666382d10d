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
			_, finish, err := table.beginUpload([]object.Digest{digest}, uploadLimits{})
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

func TestUploadStaysExclusiveWhileItProgresses(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var table uploadTable
		digests := []object.Digest{{1}}
		progress, _, err := table.beginUpload(digests, uploadLimits{})
		require.NoError(t, err)
		for range maxExclusivePeriod / time.Second {
			_, _, err = table.beginUpload(digests, uploadLimits{})
			require.True(t, protocol.HasCode(err, protocol.CodeOverloaded))
			_, _ = progress.Write(make([]byte, minExclusiveRate))
			time.Sleep(time.Second)
		}
		_, _, err = table.beginUpload(digests, uploadLimits{})
		require.NoError(t, err)
	})
}

func TestUploadLimitsApplyUntilUploadsEndOrExpire(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var table uploadTable
		digests, limits := []object.Digest{{1}}, uploadLimits{MaxCount: 1, IsFirstCopy: true}
		_, finish, err := table.beginUpload(digests, limits)
		require.NoError(t, err)
		_, _, err = table.beginUpload(nil, limits)
		require.True(t, protocol.HasCode(err, protocol.CodeUnavailable))
		finish()
		_, _, err = table.beginUpload(digests, limits)
		require.True(t, protocol.HasCode(err, protocol.CodeOverloaded))
		for _, delay := range []time.Duration{2 * receiptDelay, exclusivePeriod} {
			time.Sleep(delay)
			_, _, err = table.beginUpload(digests, limits)
			require.NoError(t, err)
		}
	})
}
