package cluster

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/zap"
)

func TestFatalEtcdLogEntryPanicsWithItsMessage(t *testing.T) {
	logger := newEtcdLogger(slog.New(slog.NewTextHandler(t.Output(), nil)), zap.NewAtomicLevelAt(zap.PanicLevel))
	require.PanicsWithValue(t, "write failed", func() { logger.Fatal("write failed") })
}
