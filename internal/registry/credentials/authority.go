package credentials

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"time"
)

// Certificates are valid at every clock reading, from the Unix epoch to the "no expiration" date of
// RFC 5280, section 4.1.2.5: an expired certificate would disconnect unattended robots.
var (
	validityStart = time.Unix(0, 0)
	validityEnd   = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

func newAuthorityTemplate(commonName string) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
	}
}

func newLeafTemplate(subject pkix.Name, hosts []string) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     subject,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// generateKeyPair returns a new P-256 key with its certificate, which is self-signed if issuer is nil.
func generateKeyPair(template *x509.Certificate, issuer *tls.Certificate) (encodedKeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return encodedKeyPair{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	encoded, err := issueCertificate(template, key.Public(), issuer)
	if err != nil {
		return encodedKeyPair{}, err
	}
	encodedKey, err := encodeKey(key)
	return encodedKeyPair{Certificate: encodeCertificate(encoded), Key: encodedKey}, err
}

func issueCertificate(template *x509.Certificate, publicKey crypto.PublicKey, issuer *tls.Certificate) ([]byte, error) {
	template.NotBefore, template.NotAfter = validityStart, validityEnd
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("issue certificate for %s: %w", template.Subject, err)
	}
	return encoded, nil
}

func encodeCertificate(encoded []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
}
