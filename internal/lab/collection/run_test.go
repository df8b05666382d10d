package collection

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestSmallRunDeletesVersionsAndPassesCheck(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	report, err := Run(t.Context(), Options{
		Executable: testenv.BuildWisp(t), Directory: t.TempDir(), VersionCount: 40, RepositoryCount: 3, FileCount: 120,
		ChangedFileCount: 36, NodeCount: 3, PusherCount: 9, Phases: PhaseNames, MedianFileSize: 100, SiteCount: 1, BaselineDuration: time.Second, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	require.NoError(t, report.WriteTable(t.Output()))
	phases := map[string]PhaseResult{}
	for _, result := range report.Phases {
		phases[result.Name] = result
	}
	require.Greater(t, phases["keep-all"].Collection.KeptVersionCount, 40)
	require.Empty(t, phases["keep-all"].Collection.DeletedVersions)
	require.Equal(t, 2, phases["next-backup"].Backup.Number)
	require.Greater(t, len(phases["delete-half"].Collection.DeletedVersions), 15)
	require.Positive(t, phases["delete-half"].Collection.FreedBytes)
	require.Greater(t, phases["fsck"].Check.VersionCount, 20)
}
