package deltabench

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
)

func TestMeasuresEveryToolAndCachesResults(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"bsdiff", "xdelta3", "zstd", "ostree", "rsync", "casync"} {
		testenv.RequireProgram(t, program)
	}
	const librarySize, addedSize = 400_000, 5000
	directory, library := t.TempDir(), archivetest.GenerateNoise(1, librarySize)
	for name, content := range map[string][]byte{
		"old/library-1.so": library, "new/library-2.so": library[10:], "new/-added $(file)": archivetest.GenerateNoise(2, addedSize),
	} {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, filepath.Dir(name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o644))
	}
	options := Options{Inputs: []string{directory}, ToolNames: ListTools(), CacheDirectory: t.TempDir(), JobCount: 2}
	rows, err := Run(t.Context(), options)
	require.NoError(t, err)
	for _, name := range ListTools() {
		require.Greater(t, rows[0].Bytes[name], int64(addedSize), name)
	}
	for _, name := range []string{"bsdiff", "xdelta3", "zstd"} {
		require.Less(t, rows[0].Bytes[name], int64(2*addedSize), "%s did not use the renamed base", name)
	}
	require.EqualValues(t, librarySize-10+addedSize, rows[0].Wisp.DecodedBytes)

	cachePaths, err := filepath.Glob(filepath.Join(options.CacheDirectory, "*"))
	require.NoError(t, err)
	for _, path := range cachePaths {
		require.NoError(t, os.WriteFile(path, []byte("7"), 0o644))
	}
	cachedRows, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.EqualValues(t, 7, cachedRows[0].Bytes["ostree"])
	require.Equal(t, rows[0].Bytes[WispName], cachedRows[0].Bytes[WispName])
}

func TestRejectsInvalidOptions(t *testing.T) {
	t.Parallel()
	for expected, options := range map[string]Options{
		"job count 0":       {},
		`tool "patch"`:      {JobCount: 1, ToolNames: []string{"patch"}},
		"at least two tags": {JobCount: 1, Inputs: []string{"oci:layout:build-0"}, CacheDirectory: t.TempDir()},
	} {
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}
}

func TestReportsSumOfSeriesAgainstBestTool(t *testing.T) {
	t.Parallel()
	rows := []Row{sumRows("a|<b>", []Row{
		{Bytes: map[string]int64{WispName: 100, "bsdiff": 1500, "zstd": 1000}},
		{Bytes: map[string]int64{WispName: 400, "bsdiff": 500, "zstd": 3000}},
	})}
	require.Contains(t, FormatTable(rows, []string{WispName, "bsdiff", "zstd"}), `| a\|&lt;b&gt; | 500 | 2,000 | 4,000 | **0.250** |`)
	require.Contains(t, FormatTable(rows[0].Steps, []string{WispName, "bsdiff", "zstd"}), "| Total | 500 | 2,000 | 4,000 | **0.333** of 1,500 |")
	var chart struct {
		Texts []string `xml:"text"`
	}
	require.NoError(t, xml.Unmarshal([]byte(FormatChart(rows)), &chart))
	require.Subset(t, chart.Texts, []string{"a|<b>", "0.250 (500 B; bsdiff 2.0 kB)"})
}
