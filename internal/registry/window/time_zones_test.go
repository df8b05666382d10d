package window

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestZoneDataOfTheMachineShiftsNoWindow(t *testing.T) {
	t.Parallel()
	const childVariable, closedResult = "WISP_TEST_OUTDATED_ZONE", "the window is closed"
	if os.Getenv(childVariable) != "" {
		set, err := ParseSet([]string{"02:00-04:00"}, "America/Vancouver")
		require.NoError(t, err)
		if !set.HasTime(time.Date(2027, time.January, 15, 9, 30, 0, 0, time.UTC)) { // Vancouver has stayed at UTC-7 since 2026.
			t.Log(closedResult)
		}
		return
	}

	// A TZif file of version 1 without transitions, at UTC-8. A process reads ZONEINFO only once.
	outdatedZone := "TZif" + strings.Repeat("\x00", 32) + "\x00\x00\x00\x01\x00\x00\x00\x04" + "\xff\xff\x8f\x80\x00\x00PST\x00"
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "America"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "America/Vancouver"), []byte(outdatedZone), 0o600))
	_, err := time.LoadLocationFromTZData("", []byte(outdatedZone))
	require.NoError(t, err)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1", "ZONEINFO="+directory)
	require.NotContains(t, testenv.RunCommand(t, child), closedResult)
}

func TestOnlyIANANamesAreNewTimeZones(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"", "UTC", "Europe/Berlin", "US/Pacific", "Etc/GMT+5"} {
		require.NoError(t, CheckTimeZone(name))
	}
	for _, name := range []string{"Local", "localtime", "posix/Europe/Berlin", "Europe", "../UTC", "."} {
		require.Error(t, CheckTimeZone(name), name)
	}
}
