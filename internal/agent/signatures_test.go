package agent_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/publisher"
	"github.com/wisp-registry/wisp/internal/testenv"
)

// testPublisher is a key pair of OpenSSL.
type testPublisher struct {
	site                          *testSite
	privateKeyPath, publicKeyPath string
}

func (s *testSite) newPublisher() testPublisher {
	directory := s.TempDir()
	p := testPublisher{site: s, privateKeyPath: filepath.Join(directory, "ci.key"), publicKeyPath: filepath.Join(directory, "ci.pub")}
	p.runOpenSSL("genpkey", "-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256", "-out", p.privateKeyPath)
	p.runOpenSSL("pkey", "-in", p.privateKeyPath, "-pubout", "-out", p.publicKeyPath)
	return p
}

func (p testPublisher) runOpenSSL(arguments ...string) {
	testenv.RunCommand(p.site, exec.Command(testenv.RequireProgram(p.site, "openssl"), arguments...))
}

func (p testPublisher) signFile(statementPath string) (signaturePath string) {
	signaturePath = filepath.Join(p.site.TempDir(), "signature.der")
	p.runOpenSSL("dgst", "-sha256", "-sign", p.privateKeyPath, "-out", signaturePath, statementPath)
	return signaturePath
}

func TestStatementsHaveTheDigestThatTheCommandComputed(t *testing.T) {
	s := startSite(t)
	statementPath := filepath.Join(t.TempDir(), "statement.json")
	runWithStatement := func(repository string, arguments ...string) object.Digest {
		digest := decodeJSON[struct{ Digest object.Digest }](s, s.runAdmin(append(arguments, "--json", "--statement", statementPath)...)).Digest
		actual, err := os.ReadFile(statementPath)
		require.NoError(t, err)
		require.Equal(t, publisher.Statement{Repository: repository, Version: digest}.Encode(), actual)
		return digest
	}
	navigation := runWithStatement("navigation", "push", "rootfs:"+t.TempDir(), "navigation:v1")
	vision := s.pushImage("vision:v1", fileSizes{"model": 100})
	runWithStatement("app", "release", "create", followedTag, "navigation=navigation@"+navigation.String(), "vision=vision@"+vision.String())
	s.requireAdminError("expected REPOSITORY@DIGEST", "release", "create", followedTag, "vision=vision:v1", "--statement", statementPath)

	signaturePath := s.newPublisher().signFile(statementPath)
	s.runAdmin("signature", "add", followedTag, statementPath, signaturePath)
	s.requireAdminError("names version "+vision.String(), "signature", "add", "vision:v1", statementPath, signaturePath)
	s.requireAdminError("read the statement", "signature", "add", followedTag, signaturePath, statementPath)
}
