package credentials

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// Node holds the credentials of one registry node. It is immutable.
type Node struct {
	Signer protocol.Signer
	TrustHistory
	// KeyNumber is that of the node's certificate.
	KeyNumber int
	// InitialKeyNumbers maps the names of the nodes whose directories were written with this one to their key numbers.
	InitialKeyNumbers map[string]int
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

// LoadEdge reads a directory that Cluster.WriteEdge wrote. The result has no Signer, and issues no certificate.
func LoadEdge(directory string) (*Node, error) {
	node := &Node{}
	err := node.loadCertificate(directory)
	if err == nil && (protocol.ParseNodeRole(node.certificate.Leaf) != protocol.RoleEdge || !node.hasCurrentCertificate()) {
		err = fmt.Errorf("%s is not an edge's certificate that matches %s: copy all files of the node's directory", NodeCertificateFileName, trustFileName)
	}
	if err != nil {
		return nil, fmt.Errorf("load edge credentials from %s: %w", directory, err)
	}
	return node, nil
}

func (n *Node) loadFiles(directory string) (err error) {
	if err := n.loadCertificate(directory); err != nil {
		return err
	}
	if n.robotCA, err = loadKeyPair(directory, robotCAFileName, robotCAKeyFileName); err != nil {
		return err
	}
	if n.Signer.Key, err = loadSigningKey(filepath.Join(directory, signingKeyFileName)); err != nil {
		return err
	}
	return n.checkConsistency()
}

func (n *Node) loadCertificate(directory string) error {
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
	history, err := os.ReadFile(filepath.Join(directory, trustFileName))
	if err != nil {
		return err
	}
	var stored nodeTrust
	if err := protocol.Unmarshal(history, &stored); err != nil {
		return fmt.Errorf("%s: %w", trustFileName, err)
	}
	n.TrustHistory, n.InitialKeyNumbers, n.KeyNumber = stored.TrustHistory, stored.KeyNumbers, protocol.ParseKeyNumber(n.certificate.Leaf)
	return nil
}

func (n *Node) hasCurrentCertificate() bool {
	expectedRoots, _ := transport.ParseAuthorities(n.Trust.RegistryAuthorities) // On failure, the pools differ.
	return n.Roots.Equal(expectedRoots) && transport.VerifyChain([]*x509.Certificate{n.certificate.Leaf}, n.Roots) == nil
}

// checkConsistency detects a directory that was copied only in part after a rotation.
func (n *Node) checkConsistency() error {
	hasNewestRobotCA := bytes.HasSuffix(n.Trust.Authorities, encodeCertificate(n.robotCA.Leaf.Raw))
	if !n.hasNewestSigningKey() || !hasNewestRobotCA || !n.hasCurrentCertificate() {
		return fmt.Errorf("the keys do not match %s: copy all files of the node's directory", trustFileName)
	}
	return nil
}

func (n *Node) hasNewestSigningKey() bool {
	keys := n.Trust.ListNodeKeys()
	index := slices.IndexFunc(keys, func(key protocol.NodeKey) bool { return n.hasSharedKey() || key.Number == n.KeyNumber })
	return index >= 0 && keys[index].Key.Equal(n.Signer.Key.Public())
}

// hasSharedKey reports whether the node signs with a key that release 3 generated.
func (n *Node) hasSharedKey() bool { return len(n.Trust.KeyNumbers) == 0 }

// GetRobotTokenKey returns a secret that all nodes of one rotation share, also with nodes of release 3.
func (n *Node) GetRobotTokenKey() []byte {
	if n.hasSharedKey() {
		return n.Signer.Key.Seed()
	}
	encoded, _ := x509.MarshalPKCS8PrivateKey(n.robotCA.PrivateKey) // It was parsed from that form.
	return encoded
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

// AttestResponse returns the value of protocol.AttestationHeader.
func (n *Node) AttestResponse(response protocol.AttestedResponse) (string, error) {
	return response.Sign(n.certificate)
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
	encodedSubject, subjectErr := asn1.Marshal(subject.ToRDNSequence())
	encodedKey, keyErr := x509.MarshalPKIXPublicKey(publicKey)
	if err := errors.Join(subjectErr, keyErr); err != nil {
		return nil, fmt.Errorf("issue certificate for %s: %w", subject, err)
	}
	template := newLeafTemplate(subject, nil)
	template.RawSubject, template.URIs = encodedSubject, []*url.URL{protocol.Endorsement{Subject: encodedSubject, PublicKey: encodedKey}.Sign(n.Signer)}
	return issueCertificate(template, publicKey, &n.robotCA)
}
