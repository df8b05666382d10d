package publisher_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"math/big"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/publisher"
	"github.com/wisp-registry/wisp/internal/publisher/publishertest"
)

// readFixture reads a file of testdata. cosign 3.0.4 wrote the key and the bundles, for statement.json.
func readFixture(t *testing.T, name string) []byte {
	content, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return content
}

func TestCosignBundlesAreValidOnlyForTheirStatementAndKey(t *testing.T) {
	statement, err := publisher.DecodeStatement(readFixture(t, "statement.json"))
	require.NoError(t, err)
	keys, err := publisher.DecodeKeys(readFixture(t, "cosign.pub"))
	require.NoError(t, err)
	otherKey := publishertest.NewSigner(t).Key
	otherVersion := publisher.Statement{Repository: statement.Repository, Version: object.ComputeDigest(nil)}
	otherRepository := publisher.Statement{Repository: "wisp/agent", Version: statement.Version}

	for _, name := range []string{"bundle.json", "legacy-bundle.json"} {
		signature, err := publisher.DecodeSignatureFile(readFixture(t, name), statement)
		require.NoError(t, err)
		isValid := func(statement publisher.Statement, keys ...publisher.Key) bool {
			_, found := statement.FindSignature(keys, []publisher.Signature{nil, signature})
			return found
		}
		require.True(t, isValid(statement, otherKey, keys[0]))
		require.False(t, isValid(statement, otherKey))
		require.False(t, isValid(statement))
		require.False(t, isValid(otherVersion, keys...))
		require.False(t, isValid(otherRepository, keys...))
	}
	_, err = publisher.DecodeSignatureFile(readFixture(t, "bundle.json"), otherVersion)
	require.ErrorContains(t, err, "signs another file")
}

func TestInvalidFilesAreRefused(t *testing.T) {
	statement := readFixture(t, "statement.json")
	for _, content := range [][]byte{nil, bytes.TrimSpace(statement), bytes.ReplaceAll(statement, []byte("v1"), []byte("v2")), readFixture(t, "bundle.json")} {
		_, err := publisher.DecodeStatement(content)
		require.Error(t, err, "%s", content)
	}

	signature := publishertest.NewSigner(t).SignStatement(publisher.Statement{})
	for _, content := range [][]byte{nil, []byte("{"), statement, make([]byte, 256), signature[1:], append(signature, 0)} {
		_, err := publisher.DecodeSignatureFile(content, publisher.Statement{})
		require.Error(t, err, "%q", content)
	}

	ed25519Key, err := x509.MarshalPKIXPublicKey(make(ed25519.PublicKey, ed25519.PublicKeySize))
	require.NoError(t, err)
	for _, content := range [][]byte{
		nil, statement, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: ed25519Key}),
		bytes.ReplaceAll(readFixture(t, "cosign.pub"), []byte("PUBLIC KEY"), []byte("PRIVATE KEY")),
		append(readFixture(t, "cosign.pub"), bytes.Replace(readFixture(t, "cosign.pub"), []byte("MF"), []byte("M!"), 1)...),
	} {
		_, err := publisher.DecodeKeys(content)
		require.Error(t, err, "%s", content)
	}
}

func TestSignaturesHaveTheSameSignerOnlyForOneKeyAndStatement(t *testing.T) {
	statement, signer := publisher.Statement{Repository: "app"}, publishertest.NewSigner(t)
	signature := signer.SignStatement(statement)
	for range 32 {
		require.True(t, statement.HaveSameSigner(signature, signer.SignStatement(statement)))
		require.False(t, statement.HaveSameSigner(signature, signer.SignStatement(publisher.Statement{Repository: "other"})))
		require.False(t, statement.HaveSameSigner(signature, publishertest.NewSigner(t).SignStatement(statement)))
	}
	for _, r := range []*big.Int{big.NewInt(-1), big.NewInt(0), big.NewInt(1), big.NewInt(5), elliptic.P256().Params().N} {
		invalid, err := asn1.Marshal(struct{ R, S *big.Int }{r, big.NewInt(1)})
		require.NoError(t, err)
		require.False(t, statement.HaveSameSigner(signature, invalid))
	}
}

func TestKeysAndBundlesMayHaveAByteOrderMarkAndCRLF(t *testing.T) {
	readEdited := func(name string) []byte {
		return append([]byte("\uFEFF"), bytes.ReplaceAll(readFixture(t, name), []byte("\n"), []byte("\r\n"))...)
	}
	statement, err := publisher.DecodeStatement(readFixture(t, "statement.json"))
	require.NoError(t, err)
	keys, err := publisher.DecodeKeys(readEdited("cosign.pub"))
	require.NoError(t, err)
	signature, err := publisher.DecodeSignatureFile(readEdited("bundle.json"), statement)
	require.NoError(t, err)
	_, found := statement.FindSignature(keys, []publisher.Signature{signature})
	require.True(t, found)
}

func TestCommentedOutKeyIsIgnored(t *testing.T) {
	key := readFixture(t, "cosign.pub")
	keys, err := publisher.DecodeKeys(slices.Concat([]byte("# "), bytes.ReplaceAll(key, []byte("\n"), []byte("\n# ")), []byte("\n"), key))
	require.NoError(t, err)
	require.Len(t, keys, 1)
}
