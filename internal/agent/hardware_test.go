package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func writeHardwareFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "id")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestPlaceholdersAndAbsentFilesAreSkipped(t *testing.T) {
	t.Parallel()
	serialNumber := writeHardwareFile(t, "10000000a3b2c1d4\x00")
	for _, placeholder := range []string{
		"", "\n", "0000000000000000\x00", "00000000-0000-0000-0000-000000000000\n", "FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFF\n", "Default string\n",
		"03000200-0400-0500-0006-000700080009\n", "00020003-0004-0005-0006-000700080009\n", "0123456789ABCDEF",
	} {
		id, source := readFirstHardwareID([]string{serialNumber + "-absent", writeHardwareFile(t, placeholder), serialNumber})
		require.Equal(t, serialNumber, source, "after %q", placeholder)
		require.Equal(t, protocol.ComputeHardwareID("10000000a3b2c1d4"), id)
	}

	id, _ := readFirstHardwareID([]string{t.TempDir(), serialNumber})
	require.Zero(t, id, "another user may be able to read the first source")
}

func TestHardwareIDIgnoresTheCaseAndByteOrderOfAUUID(t *testing.T) {
	t.Parallel()
	readID := func(content string) protocol.HardwareID {
		id, _ := readHardwareID(Config{HardwareIDFile: writeHardwareFile(t, content)})
		return id
	}
	expected := readID("8a1f03c2-77d4-4b19-9e60-1c2d3e4f5a6b\n")
	require.NotZero(t, expected)
	require.Equal(t, expected, readID("C2031F8A-D477-194B-9E60-1C2D3E4F5A6B\n"))
	require.NotEqual(t, expected, readID("8a1f03c2-77d4-4b19-9e60-1c2d3e4f5a6c\n"))
}

func TestOnlyAnotherHardwareIDOfTheSameSourceMarksACopy(t *testing.T) {
	t.Parallel()
	robot, directory := identity{Enrollment: protocol.Enrollment{Robot: "robot"}}, t.TempDir()
	isDuplicateWith := func(ids map[string]protocol.HardwareID) bool {
		robot.updateInstallation(installation{Directory: directory, HardwareAddresses: []string{"modem"}, HardwareIDs: ids})
		return robot.isDuplicate()
	}
	for _, ids := range []map[string]protocol.HardwareID{nil, {"uuid": 1}, nil, {"soc": 2}} {
		require.False(t, isDuplicateWith(ids), ids)
	}
	require.True(t, isDuplicateWith(map[string]protocol.HardwareID{"uuid": 3}))
}
