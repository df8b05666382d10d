package raftlog

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"

	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
)

func TestWrittenLogIsUnlockedWhileTheProcessForks(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var forks sync.WaitGroup
	defer forks.Wait()
	defer cancel()
	for range 8 {
		forks.Go(func() {
			for ctx.Err() == nil {
				assert.NoError(t, exec.Command("true").Run())
			}
		})
	}

	for range 50 {
		path := filepath.Join(t.TempDir(), "wal")
		require.NoError(t, writeLog(path, &etcdserverpb.Metadata{}, checksum.RaftState{}, nil))
		opened, err := wal.Open(zap.NewNop(), path, &walpb.Snapshot{})
		require.NoError(t, err)
		require.NoError(t, errors.Join(opened.Close(), os.RemoveAll(path)))
	}
}
