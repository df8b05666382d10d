package recipe_test

import (
	"archive/tar"
	"bytes"
	"fmt"
	"maps"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/object"
)

const newMemberSize = 30_000

// buildTarOfHeldFiles returns an archive of the held files, and of one more in their middle.
func buildTarOfHeldFiles(t *testing.T) (content []byte, held fileContents) {
	held, members := fileContents{}, fstest.MapFS{"tile-50-new": {Data: archivetest.GenerateNoise(200, newMemberSize)}}
	for seed := range byte(100) {
		name := fmt.Sprint("tile-", seed)
		held[name] = archivetest.GenerateNoise(seed, 5100+int(seed))
		members[name] = &fstest.MapFile{Data: held[name]}
	}

	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.AddFS(members))
	require.NoError(t, writer.Close())
	return archive.Bytes(), held
}

func TestHeldMembersOfATarAreCopied(t *testing.T) {
	t.Parallel()
	archive, held := buildTarOfHeldFiles(t)
	for name, content := range map[string][]byte{"complete": archive, "truncated": archive[:len(archive)-4096]} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			registry, files := &object.MemoryStore{}, maps.Clone(held)
			files["tiles.tar"] = content
			built := buildRecipe(t, registry, files.storeImage(t, registry), held.storeImage(t, registry))
			require.Less(t, measureDownload(t, built, registry), newMemberSize+10_000)
		})
	}
}

func TestOtherMembersOfATarKeepTheirWeakBase(t *testing.T) {
	t.Parallel()
	_, held := buildTarOfHeldFiles(t)
	members, edited := fstest.MapFS{}, archivetest.GenerateNoise(201, 200_000)
	for name, content := range held {
		members[name] = &fstest.MapFile{Data: content}
	}
	members["zone"] = &fstest.MapFile{Data: append([]byte("edit"), edited...)}
	held["zone"] = edited

	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.AddFS(members))
	require.NoError(t, writer.Close())
	require.Less(t, measureUpdate(t, fileContents{"tiles.tar": archive.Bytes()}, held), 20_000)
}
