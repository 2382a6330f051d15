package credential

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
)

const (
	certificateBlock = "CERTIFICATE"
	secretBlock      = "PRIVATE KEY"
	secretMode       = 0o600
)

// CertificatePEM returns the public half. The admin's is the authority that
// repo.toml names.
func (c *Credential) CertificatePEM() string { return encodePEM(certificateBlock, c.certificate.Raw) }

func encodePEM(kind string, content []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: content}))
}

// Encode returns the certificate, the secret key and any issuer's certificate as PEM.
func (c *Credential) Encode() string {
	der, _ := x509.MarshalPKCS8PrivateKey(c.secret) // fails only for unknown types of key
	text := c.CertificatePEM() + encodePEM(secretBlock, der)
	if c.issuer != nil {
		text += encodePEM(certificateBlock, c.issuer.Raw)
	}
	return text
}

// Parse reads what [Credential.Encode] wrote.
func Parse(text string) (*Credential, error) {
	certificate, rest := pem.Decode([]byte(text))
	key, rest := pem.Decode(rest)
	if key == nil || certificate.Type != certificateBlock || key.Type != secretBlock {
		return nil, errors.New("not a credential: expected a certificate and its private key")
	}
	parsed, _ := x509.ParsePKCS8PrivateKey(key.Bytes)
	secret, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, errors.New("the private key is damaged, or not an Ed25519 key")
	}
	c, err := assemble(certificate.Bytes, secret)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(rest); block != nil && block.Type == certificateBlock {
		issuer, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		c.setIssuer(issuer)
	}
	return c, nil
}

// Save writes the credential durably, for its owner's eyes only.
func (c *Credential) Save(path string) error {
	return durable.WriteFile(path, []byte(c.Encode()), secretMode)
}

// Load reads a file that [Credential.Save] wrote.
func Load(path string) (*Credential, error) { return load(path, Parse) }

// SaveSigner writes a secret from [trust.GenerateKey], such as root.key.
func SaveSigner(path, secret string) error {
	return durable.WriteFile(path, []byte(secret+"\n"), secretMode)
}

// LoadSigner reads a file that [SaveSigner] wrote.
func LoadSigner(path string) (trust.Signer, error) { return load(path, trust.NewSigner) }

func load[T any](path string, parse func(string) (T, error)) (key T, err error) {
	text, err := config.ReadFile(path)
	if err != nil {
		return key, err
	}
	if key, err = parse(string(text)); err != nil {
		err = fail.As(fail.ErrUsage, "%s: %w", path, err)
	}
	return key, err
}
