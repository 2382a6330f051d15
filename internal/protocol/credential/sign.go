package credential

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
)

// Sign returns the credential's public key and its signature. The message must begin as no certificate or TLS handshake does.
func (c *Credential) Sign(message []byte) (ed25519.PublicKey, []byte) {
	return c.secret.Public().(ed25519.PublicKey), ed25519.Sign(c.secret, message)
}

// AdminKey returns the public key of a repository's authority, or nil if that is no certificate.
func AdminKey(authority string) ed25519.PublicKey {
	block, _ := pem.Decode([]byte(authority))
	if block == nil {
		return nil
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil
	}
	key, _ := certificate.PublicKey.(ed25519.PublicKey)
	return key
}
