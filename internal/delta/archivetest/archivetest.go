// Package archivetest generates the inputs of the tests of the codecs.
package archivetest

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

var isAddingGolden = flag.Bool("add-golden", false, "create the golden files that do not exist")

// ReadGolden returns the file name of testdata. With -add-golden, create supplies a missing file.
// An existing file is never replaced, because it represents data that decoders must always accept.
func ReadGolden(t testing.TB, name string, create func() []byte) []byte {
	t.Helper()
	path := filepath.Join("testdata", name)
	content, err := os.ReadFile(path)
	if os.IsNotExist(err) && *isAddingGolden {
		content = create()
		err = os.WriteFile(path, content, 0o644)
	}
	require.NoError(t, err)
	return content
}

// GenerateText returns bytes with repetitions of many lengths and distances. Golden files depend on the result.
func GenerateText(seed uint64, size int) []byte {
	random, text := rand.NewPCG(seed, 0), make([]byte, 0, size)
	chooseSkewed := func(maxBitCount uint64) int { return int(random.Uint64() % (2 << (random.Uint64() % maxBitCount))) }
	for len(text) < size {
		text = append(text, byte('a'+chooseSkewed(8)))
		distance := 1 + chooseSkewed(20)%len(text)
		for range chooseSkewed(4 + random.Uint64()%16/15*5) {
			text = append(text, text[len(text)-distance])
		}
	}
	return text[:size]
}

// GenerateNoise returns incompressible bytes.
func GenerateNoise(seed byte, size int) []byte {
	noise := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(noise) // It never fails.
	return noise
}

// Compress returns what the result of newWriter writes for plain.
func Compress[Writer io.WriteCloser](t testing.TB, newWriter func(io.Writer, int) (Writer, error), level int, plain []byte) []byte {
	t.Helper()
	var output bytes.Buffer
	writer, err := newWriter(&output, level)
	require.NoError(t, err)
	_, err = writer.Write(plain)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return output.Bytes()
}

// BuildGzip returns a gzip file with the given members.
func BuildGzip(t testing.TB, members ...[]byte) (file []byte) {
	t.Helper()
	for _, member := range members {
		file = append(file, Compress(t, gzip.NewWriterLevel, 6, member)...)
	}
	return file
}

// BuildZip returns a zip file whose members have data descriptors and the given compression method.
func BuildZip(t testing.TB, method uint16, members ...[]byte) []byte {
	t.Helper()
	var output bytes.Buffer
	archive := zip.NewWriter(&output)
	for index, member := range members {
		writer, err := archive.CreateHeader(&zip.FileHeader{Name: fmt.Sprint("member-", index), Method: method})
		require.NoError(t, err)
		_, err = writer.Write(member)
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return output.Bytes()
}
