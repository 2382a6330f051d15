package credential

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
)

// signedPrefix keeps these signatures apart from those that the same key makes in TLS, which begin with spaces.
const signedPrefix = "slipway statement v1\n"

// A Statement is a text with proof of whose it is, for passing on through someone else.
type Statement struct {
	Text        string `json:"text"`
	Certificate []byte `json:"certificate"`
	Signature   []byte `json:"signature"`
}

// Sign makes a statement.
func (c *Credential) Sign(text string) Statement {
	return Statement{Text: text, Certificate: c.certificate.Raw, Signature: ed25519.Sign(c.secret, []byte(signedPrefix+text))}
}

// Verify returns who made the statement, if the settings from [Credential.ClientTLS] would admit them as a server.
func (s Statement) Verify(secure *tls.Config) (Identity, error) {
	certificate, err := x509.ParseCertificate(s.Certificate)
	if err != nil {
		return Identity{}, err
	}
	if err := secure.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}}); err != nil {
		return Identity{}, err
	}
	if certificate.CheckSignature(x509.PureEd25519, []byte(signedPrefix+s.Text), s.Signature) != nil {
		return Identity{}, errors.New("the statement's signature is wrong")
	}
	return identify(certificate)
}
