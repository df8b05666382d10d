// Package credentials creates and loads a registry's keys and certificates.
//
// There are two unrelated certificate authorities. The registry CA, which clients and nodes trust, signs
// only nodes, and no node holds its key. The robot CA signs only robots. A robot certificate therefore
// never passes as a node.
package credentials

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"path/filepath"
	"strings"

	"github.com/wisp-registry/wisp/internal/durable"
)

// The files of a credentials directory.
const (
	CAFileName              = "ca.pem"
	NodeCertificateFileName = "node.pem"
	NodeKeyFileName         = "node-key.pem"
	caKeyFileName           = "ca-key.pem"
	robotCAFileName         = "robot-ca.pem"
	robotCAKeyFileName      = "robot-ca-key.pem"
	signingKeyFileName      = "signing-key.pem"
)

const clusterIDLength = 16

// Cluster holds the secrets of a new cluster.
type Cluster struct {
	ID         string
	registryCA tls.Certificate
	robotCA    tls.Certificate
	signingKey ed25519.PrivateKey
}

// GenerateCluster returns a new cluster ID, both authorities and a signing key.
func GenerateCluster() (*Cluster, error) {
	id := strings.ToLower(rand.Text()[:clusterIDLength])
	registryCA, registryErr := generateKeyPair(newAuthorityTemplate("Wisp registry "+id), nil)
	robotCA, robotErr := generateKeyPair(newAuthorityTemplate("Wisp robots "+id), nil)
	_, signingKey, signingErr := ed25519.GenerateKey(nil)
	return &Cluster{ID: id, registryCA: registryCA, robotCA: robotCA, signingKey: signingKey}, errors.Join(registryErr, robotErr, signingErr)
}

// WriteAuthority durably writes the registry CA's certificate and key to an existing directory.
func (c *Cluster) WriteAuthority(directory string) error {
	return errors.Join(
		writeCertificate(directory, CAFileName, c.registryCA),
		writeKey(directory, caKeyFileName, c.registryCA.PrivateKey))
}

// WriteNode durably writes what LoadNode reads to an existing directory, with a new certificate for hosts,
// which are DNS names or IP addresses.
func (c *Cluster) WriteNode(directory, name string, hosts []string) error {
	node, err := generateKeyPair(newLeafTemplate(pkix.Name{CommonName: name}, hosts), &c.registryCA)
	if err != nil {
		return err
	}
	return errors.Join(
		writeCertificate(directory, CAFileName, c.registryCA),
		writeCertificate(directory, NodeCertificateFileName, node),
		writeKey(directory, NodeKeyFileName, node.PrivateKey),
		writeCertificate(directory, robotCAFileName, c.robotCA),
		writeKey(directory, robotCAKeyFileName, c.robotCA.PrivateKey),
		writeKey(directory, signingKeyFileName, c.signingKey))
}

func writeCertificate(directory, fileName string, pair tls.Certificate) error {
	return durable.WriteFile(filepath.Join(directory, fileName), encodeCertificate(pair), 0o644)
}

func writeKey(directory, fileName string, key crypto.PrivateKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, fileName), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), 0o600)
}
