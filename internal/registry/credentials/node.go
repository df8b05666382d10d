package credentials

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// Node holds the credentials of one registry node. It is immutable.
type Node struct {
	Signer protocol.Signer
	TrustHistory
	// Roots holds only the registry CA.
	Roots       *x509.CertPool
	certificate tls.Certificate
	robotCA     tls.Certificate
}

// LoadNode reads a directory that Cluster.WriteNode wrote.
func LoadNode(directory, clusterID string) (*Node, error) {
	node := &Node{Signer: protocol.Signer{ClusterID: clusterID}}
	if err := node.loadFiles(directory); err != nil {
		return nil, fmt.Errorf("load node credentials from %s: %w", directory, err)
	}
	return node, nil
}

func (n *Node) loadFiles(directory string) error {
	registryCA, err := os.ReadFile(filepath.Join(directory, CAFileName))
	if err != nil {
		return err
	}
	if n.Roots, err = transport.ParseAuthorities(registryCA); err != nil {
		return fmt.Errorf("%s: %w", CAFileName, err)
	}
	if n.certificate, err = loadKeyPair(directory, NodeCertificateFileName, NodeKeyFileName); err != nil {
		return err
	}
	if n.robotCA, err = loadKeyPair(directory, robotCAFileName, robotCAKeyFileName); err != nil {
		return err
	}
	if n.Signer.Key, err = loadSigningKey(filepath.Join(directory, signingKeyFileName)); err != nil {
		return err
	}
	history, err := os.ReadFile(filepath.Join(directory, trustFileName))
	if err != nil {
		return err
	}
	if err := protocol.Unmarshal(history, &n.TrustHistory); err != nil {
		return fmt.Errorf("%s: %w", trustFileName, err)
	}
	return n.checkConsistency()
}

// checkConsistency detects a directory that was copied only in part after a rotation.
func (n *Node) checkConsistency() error {
	expectedRoots, _ := transport.ParseAuthorities(n.Trust.RegistryAuthorities) // On failure, the pools differ.
	if len(n.Trust.SigningKeys) == 0 || !n.Trust.SigningKeys[0].Equal(n.Signer.Key.Public()) || !n.Roots.Equal(expectedRoots) ||
		!bytes.HasSuffix(n.Trust.Authorities, encodeCertificate(n.robotCA.Leaf.Raw)) ||
		transport.VerifyChain([]*x509.Certificate{n.certificate.Leaf}, n.Roots) != nil {
		return fmt.Errorf("the keys do not match %s: copy all files of the node's directory", trustFileName)
	}
	return nil
}

func loadKeyPair(directory, certificateFileName, keyFileName string) (tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateFileName), filepath.Join(directory, keyFileName))
	if err != nil {
		return pair, fmt.Errorf("%s and %s: %w", certificateFileName, keyFileName, err)
	}
	return pair, nil
}

func loadSigningKey(path string) (ed25519.PrivateKey, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(content); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes) // On failure, the type assertion fails too.
		if key, isEd25519 := parsed.(ed25519.PrivateKey); isEd25519 {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s: expected an Ed25519 private key in PKCS #8 PEM form", path)
}

// NewServerTLSConfig accepts clients without a certificate. A connection has verified chains only if its
// client is a node of this cluster.
func (n *Node) NewServerTLSConfig() *tls.Config {
	config := transport.NewTLSConfig(n.certificate)
	config.ClientAuth, config.ClientCAs = tls.VerifyClientCertIfGiven, n.Roots
	return config
}

// NewClientTLSConfig authenticates this node to other nodes, and accepts only nodes as servers.
func (n *Node) NewClientTLSConfig() *tls.Config {
	config := transport.NewTLSConfig(n.certificate)
	config.RootCAs = n.Roots
	return config
}

// IssueRobotCertificate returns the DER certificate with which a robot authenticates to its peers. It names no host.
// Its organizations are the robot's repository patterns, so that they outlast a restore of a backup that lacks the robot.
func (n *Node) IssueRobotCertificate(site, robot string, repositories protocol.RepositoryPatterns, patternsVersion uint64, publicKey any) ([]byte, error) {
	subject := pkix.Name{CommonName: robot, OrganizationalUnit: []string{site}, Organization: repositories}
	if patternsVersion != 0 {
		subject.SerialNumber = strconv.FormatUint(patternsVersion, 10)
	}
	return issueCertificate(newLeafTemplate(subject, nil), publicKey, &n.robotCA)
}
