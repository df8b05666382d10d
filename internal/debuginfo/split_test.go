package debuginfo

import (
	"bytes"
	"debug/elf"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/debuginfo/debuginfotest"
)

func stripBytes(original []byte) ([]byte, error) {
	stripped, err := Strip(bytes.NewReader(original), int64(len(original)))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(stripped)
}

func TestStrippedProgramKeepsEverythingButDebugSectionsAndSymbols(t *testing.T) {
	t.Parallel()
	for _, argument := range []string{"-pie", "-no-pie", "-static", "-gz", "-Wl,--emit-relocs"} {
		original := debuginfotest.Compile(t, 20, argument)
		stripped, err := stripBytes(original)
		require.NoError(t, err, argument)
		debuginfotest.RequireRunnable(t, stripped)

		before, err := elf.NewFile(bytes.NewReader(original))
		require.NoError(t, err)
		after, err := elf.NewFile(bytes.NewReader(stripped))
		require.NoError(t, err)
		require.Nil(t, after.Section(".symtab"))
		require.False(t, slices.ContainsFunc(after.Sections, isDebugSection))
		for _, name := range []string{".text", ".eh_frame", ".note.gnu.build-id", ".comment"} {
			expected, expectedErr := before.Section(name).Data()
			actual, actualErr := after.Section(name).Data()
			require.NoError(t, errors.Join(expectedErr, actualErr))
			require.Equal(t, expected, actual, name)
		}
		_, err = stripBytes(stripped)
		require.ErrorIs(t, err, ErrNotSplittable)
	}
}

func TestStripLeavesFilesThatItCouldBreak(t *testing.T) {
	t.Parallel()
	program := debuginfotest.Compile(t, 1)
	gpuCode := slices.Clone(program)
	gpuCode[18] = byte(elf.EM_CUDA)
	for name, original := range map[string][]byte{
		"appended archive": append(slices.Clone(program), "PK"...), "object file": debuginfotest.Compile(t, 1, "-c"),
		"GPU code": gpuCode, "truncated": program[:len(program)-1], "script": []byte("#!/bin/sh"),
	} {
		_, err := stripBytes(original)
		require.ErrorIs(t, err, ErrNotSplittable, name)
	}
	_, err := stripBytes(debuginfotest.Compile(t, 1, "-Wl,--build-id=none"))
	require.ErrorIs(t, err, ErrNoBuildID)
}

type failingReader struct{}

func (failingReader) ReadAt([]byte, int64) (int, error) { return 0, io.ErrClosedPipe }

func TestStripReportsReadErrors(t *testing.T) {
	t.Parallel()
	_, err := Strip(failingReader{}, 1000)
	require.ErrorIs(t, err, io.ErrClosedPipe)
}

func TestStripOfDamagedHeadersIsRefusedOrBounded(t *testing.T) {
	t.Parallel()
	program, random := debuginfotest.Compile(t, 1), rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		damaged := slices.Clone(program)
		for range 3 {
			// The headers are in the first kilobyte and in the last 2,400 bytes.
			damaged[(len(damaged)-2400+random.IntN(3400))%len(damaged)] = byte(random.Uint32())
		}
		stripped, err := stripBytes(damaged)
		require.True(t, err == nil || errors.Is(err, ErrNotSplittable) || errors.Is(err, ErrNoBuildID), "actual error: %v", err)
		require.Less(t, len(stripped), 2*len(program))
	}
}
