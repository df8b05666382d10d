package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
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
		ids := readFirstHardwareID([]hardwareIDFile{
			{protocol.HardwareSourceFirmware, serialNumber + "-absent"}, {protocol.HardwareSourceDeviceTree, writeHardwareFile(t, placeholder)},
			{protocol.HardwareSourceSoC, serialNumber},
		})
		require.Equal(t, protocol.HardwareIDs{protocol.HardwareSourceSoC: protocol.ComputeHardwareID("10000000a3b2c1d4")}, ids, "after %q", placeholder)
	}

	ids := readFirstHardwareID([]hardwareIDFile{{protocol.HardwareSourceFirmware, t.TempDir()}, {protocol.HardwareSourceSoC, serialNumber}})
	require.Zero(t, ids, "another user may be able to read the first source")
}

func TestHardwareIDIgnoresTheCaseAndByteOrderOfAUUID(t *testing.T) {
	t.Parallel()
	readID := func(content string) protocol.HardwareIDs {
		return readHardwareID(Config{HardwareIDFile: writeHardwareFile(t, content)})
	}
	expected := readID("8a1f03c2-77d4-4b19-9e60-1c2d3e4f5a6b\n")
	require.NotZero(t, expected)
	require.Equal(t, expected, readID("C2031F8A-D477-194B-9E60-1C2D3E4F5A6B\n"))
	require.NotEqual(t, expected, readID("8a1f03c2-77d4-4b19-9e60-1c2d3e4f5a6c\n"))
}

func TestOnlyAnotherHardwareIDOfTheSameSourceMarksACopy(t *testing.T) {
	t.Parallel()
	robot, directory := identity{Enrollment: protocol.Enrollment{Robot: "robot"}}, t.TempDir()
	isDuplicateWith := func(ids protocol.HardwareIDs) bool {
		robot.updateInstallation(installation{Directory: directory, HardwareAddresses: []string{"modem"}, HardwareIDs: ids})
		return robot.isDuplicate()
	}
	for _, ids := range []protocol.HardwareIDs{{}, {protocol.HardwareSourceFirmware: 1}, {}, {protocol.HardwareSourceSoC: 2}} {
		require.False(t, isDuplicateWith(ids), ids)
	}
	require.True(t, isDuplicateWith(protocol.HardwareIDs{protocol.HardwareSourceFirmware: 3}))
}

func TestMachinesOfASeriesWithOneHardwareIDHaveTheirOwnStoreLocations(t *testing.T) {
	t.Parallel()
	series := installation{HardwareIDs: protocol.HardwareIDs{1}}
	require.NotEqual(t, series.computeLocation("robot", "boot of the first"), series.computeLocation("robot", "boot of the second"))
}

func TestKnownIssueWipedRobotWithoutAMACAddressGetsANewEntryAfterAReboot(t *testing.T) {
	t.Parallel()
	machine := installation{HardwareIDs: protocol.HardwareIDs{1}}
	testenv.ExpectFailure(t, machine.computeLocation("robot", "boot1") == machine.computeLocation("robot", "boot2"), "the store location has changed")
}

func TestUnusableHardwareIDFileIsReported(t *testing.T) {
	require.ErrorIs(t, checkHardwareIDFile(filepath.Join(t.TempDir(), "absent")), os.ErrNotExist)
	for _, content := range []string{"", "picker-alpha\n", "101\n"} {
		require.ErrorContains(t, checkHardwareIDFile(writeHardwareFile(t, content)), "placeholder")
	}
	for _, path := range []string{"", os.DevNull, writeHardwareFile(t, "picker-7\n")} {
		require.NoError(t, checkHardwareIDFile(path))
	}
}
