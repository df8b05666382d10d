package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"time"
)

// ParseAuthorities returns the pool of the certificates in a PEM file.
func ParseAuthorities(pemData []byte) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(pemData) {
		return nil, errors.New("no PEM certificate found")
	}
	return pool, nil
}

// NewTLSConfig returns the settings that all Wisp connections share: TLS 1.3, HTTP/2, and no post-quantum key
// share, which would double the bytes of a handshake.
func NewTLSConfig(certificates ...tls.Certificate) *tls.Config {
	return &tls.Config{
		Certificates:     certificates,
		MinVersion:       tls.VersionTLS13,
		NextProtos:       []string{"h2"},
		CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256},
	}
}

// SetPeerVerifier makes config require a certificate, and accept only a peer whose leaf-first, unverified chain
// passes verify. It returns config.
func SetPeerVerifier(config *tls.Config, verify func([]*x509.Certificate) error) *tls.Config {
	config.ClientAuth = tls.RequireAnyClientCert
	config.InsecureSkipVerify = true // VerifyConnection replaces the clock-dependent verification.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		err := verify(state.PeerCertificates)
		if err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		return nil
	}
	return config
}

// VerifyChain verifies that a leaf-first certificate chain ends in roots.
//
// Robots have no reliable clock, so a chain to explicit roots is verified at the time of its issuance; access
// ends by revocation and rotation, not by expiry. With nil roots, the system's roots and clock apply.
func VerifyChain(chain []*x509.Certificate, roots *x509.CertPool) error {
	if len(chain) == 0 {
		return errors.New("peer sent no certificate")
	}
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool()}
	var issuanceTime time.Time
	for _, certificate := range chain {
		options.Intermediates.AddCert(certificate)
		if certificate.NotBefore.After(issuanceTime) {
			issuanceTime = certificate.NotBefore
		}
	}
	if roots != nil {
		options.CurrentTime, options.KeyUsages = issuanceTime, []x509.ExtKeyUsage{x509.ExtKeyUsageAny}
	}
	_, err := chain[0].Verify(options)
	return err
}
