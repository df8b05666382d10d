package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// writeTree adds files to directory, as pushImage does.
func writeTree(t *testing.T, directory string, files fileSizes) {
	for path, size := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), testenv.GenerateContent(path, size), 0o644))
	}
}

func TestFirstPullReusesAnAdoptedImage(t *testing.T) {
	t.Parallel()
	const smallFileCount, largeSize = 4000, 900_000
	for name, expectedBytes := range map[string]int64{"the image": 0, "its files": 32 << 10, "nothing": largeSize + 32<<10} {
		t.Run("the registry has "+name, func(t *testing.T) {
			s := startSite(t)
			files, directory := fileSizes{"large": largeSize, "unchanged": mebibyte}, t.TempDir()
			for index := range smallFileCount {
				files[fmt.Sprint("small-", index)] = 40
			}
			writeTree(t, directory, files)
			switch name {
			case "the image":
				s.pushSource("rootfs:"+directory, otherTag)
			case "its files":
				s.pushImage(otherTag, fileSizes{"large": largeSize})
			}

			robot := s.newRobot()
			if name != "nothing" { // Otherwise the adoption precedes the enrollment.
				robot.startAgent("--disk-budget", "0")
			}
			adoption := decodeJSON[agent.Adoption](t, s.runAdmin("adopt", "rootfs:"+directory, "--json", "--data-dir", robot.directory))
			require.EqualValues(t, mebibyte+largeSize+40*smallFileCount, adoption.AddedBytes)
			require.Empty(t, robot.getStatus().Images)

			files["large"] += 1000
			writeTree(t, directory, fileSizes{"large": files["large"]})
			digest := s.pushSource("rootfs:"+directory, followedTag)
			s.uplinkBytes.Store(0)
			robot.pullImage(followedTag)
			s.requireUplinkBytes(expectedBytes) // The digests of the small files alone have 128 kB.
			s.requireImage(followedTag, digest, files, robot)

			imageStore, err := store.OpenExisting(robot.directory)
			require.NoError(t, err)
			inventory, err := imageStore.GetInventory(t.Context())
			require.NoError(t, err)
			require.Len(t, inventory.Manifests, 1, "the adopted image is released")
		})
	}
}

func TestEveryAdoptedImageSuppliesDeltaBases(t *testing.T) {
	s := startSite(t)
	robot, releaseArguments := s.newRobot().startAgent(), []string{"release", "create", "robot:stable"}
	for _, name := range []string{"navigation", "vision", "speech"} {
		directory := t.TempDir()
		writeTree(t, directory, fileSizes{name: mebibyte})
		s.pushSource("rootfs:"+directory, name+":old")
		writeTree(t, directory, fileSizes{name + "-hotfix": 10})
		s.runAdmin("adopt", "rootfs:"+directory, "--data-dir", robot.directory)
		writeTree(t, directory, fileSizes{name: mebibyte + 1})
		s.pushSource("rootfs:"+directory, name+":stable")
		releaseArguments = append(releaseArguments, name+"="+name+":stable")
	}
	s.runAdmin(releaseArguments...)

	// The second pull has one known base, and needs two adopted ones.
	for _, reference := range []string{"navigation:stable", "robot:stable"} {
		robot.pullImage(reference)
		s.requireUplinkBytes(0)
	}
}
