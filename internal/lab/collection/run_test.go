package collection

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/testenv"
)

func TestSmallRunDeletesVersionsAndPassesCheck(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	report, err := Run(t.Context(), Options{
		Executable: testenv.BuildWisp(t), Directory: t.TempDir(), VersionCount: 40, RepositoryCount: 3, FileCount: 120,
		MedianFileSize: 100, SiteCount: 1, BaselineDuration: time.Second, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	require.NoError(t, report.WriteTable(t.Output()))
	require.Greater(t, report.Phases[1].Collection.KeptVersionCount, 40)
	require.Empty(t, report.Phases[1].Collection.DeletedVersions)
	require.Greater(t, len(report.Phases[2].Collection.DeletedVersions), 15)
	require.Positive(t, report.Phases[2].Collection.FreedBytes)
	require.Greater(t, report.Check.VersionCount, 20)
}
