// Package credential says who is at each end of a connection to the origin.
//
// A credential is an Ed25519 key and an X.509 certificate that gives its role
// and name. The admin's credential is the certificate authority and issues the
// others. A registrar's may issue mirrors' too, and a publisher's those of its jobs. No check depends on a clock or a host name. A
// certificate proves identity only: whether that identity is still granted, and
// to which paths, is in the origin's replicated state.
package credential

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/harborline/slipway/internal/base/fail"
)

// Role is what a credential is for.
type Role string

// The roles.
const (
	Admin     Role = "admin"
	Origin    Role = "origin"
	Publisher Role = "publisher"
	Mirror    Role = "mirror"
	Registrar Role = "registrar"
	Auditor   Role = "auditor"
)

// IsGranted reports whether keys in a role need a grant.
func (r Role) IsGranted() bool {
	return r == Publisher || r == Mirror || r == Registrar || r == Auditor
}

// MaxName is the longest name, in bytes.
const MaxName = 64

// format stands in each certificate as its organization.
const format = "slipway credential v1"

// Identity is what a certificate says about its holder.
type Identity struct {
	Role Role
	Name string
	Key  string // the public key, in hex; a name that is granted again gets a new one
	// Maker is the key of the publisher that issued a job's credential, and empty in any other.
	Maker string `json:",omitempty"`
}

// JobName returns the name of a publisher's job: the publisher's, a slash, and the job's own, which may already be in that form.
func JobName(maker, job string) string { return maker + "/" + strings.TrimPrefix(job, maker+"/") }

// MakerName undoes [JobName]. It is empty for a name that no job can have.
func MakerName(job string) string {
	slash := strings.LastIndexByte(job, '/')
	if slash < 0 || slash == len(job)-1 {
		return ""
	}
	return job[:slash]
}

// MadeBy returns the publisher that issued a job's credential.
func (i Identity) MadeBy() Identity {
	return Identity{Role: Publisher, Name: MakerName(i.Name), Key: i.Maker}
}

// OwnersKey is the key whose share of a server the holder uses: its maker's for a job, and otherwise its own.
func (i Identity) OwnersKey() string { return cmp.Or(i.Maker, i.Key) }

// Credential is an identity with the secret that proves it.
type Credential struct {
	Identity
	certificate *x509.Certificate
	secret      ed25519.PrivateKey
	issuer      *x509.Certificate // that issued it, or nil if the admin did
}

// chain returns its certificate, and its issuer's unless that is the admin.
func (c *Credential) chain() []*x509.Certificate {
	if c.issuer == nil {
		return []*x509.Certificate{c.certificate}
	}
	return []*x509.Certificate{c.certificate, c.issuer}
}

// mayIssue reports whether a key in one role can make keys for another.
func mayIssue(issuer, role Role) bool {
	return issuer == Admin || (issuer == Registrar && role == Mirror) || (issuer == Publisher && role == Publisher)
}

// String keeps the secret out of logs.
func (c *Credential) String() string { return fmt.Sprintf("%s %q", c.Role, c.Name) }

// NewAuthority makes a repository's admin credential.
func NewAuthority() (*Credential, error) { return issue(nil, Admin, string(Admin)) }

// Issue makes a credential with a new key. The admin can make any, a registrar a mirror's, and a publisher one with a [JobName].
func (c *Credential) Issue(role Role, name string) (*Credential, error) {
	if !mayIssue(c.Role, role) {
		return nil, fail.As(fail.ErrUsage, "the key of %s can't issue credentials for the role %q: use admin.key", c, role)
	}
	if role == Admin {
		return nil, errors.New("a repository has one admin credential")
	}
	if c.Maker != "" {
		return nil, fail.As(fail.ErrUsage, "the key of %s is a job's, and can't issue credentials: use that of %q", c, MakerName(c.Name))
	}
	if c.Role == Publisher && MakerName(name) != c.Name {
		return nil, fail.As(fail.ErrUsage, "%.80q is not a name for a job of %q: the job's own part needs some text, and no slash", name, c.Name)
	}
	if err := CheckName(name); err != nil {
		return nil, err
	}
	issued, err := issue(c, role, name)
	if err != nil {
		return nil, err
	}
	if c.Role != Admin {
		issued.setIssuer(c.certificate)
	}
	return issued, nil
}

func (c *Credential) setIssuer(issuer *x509.Certificate) {
	c.issuer = issuer
	c.Maker = makerIn(c.chain())
}

// makerIn returns the [Identity.Maker] of a chain's first certificate.
func makerIn(chain []*x509.Certificate) string {
	if len(chain) < 2 {
		return ""
	}
	if issuer, _ := identify(chain[1]); issuer.Role == Publisher {
		return issuer.Key
	}
	return ""
}

// CheckName reports whether a credential may bear this name.
func CheckName(name string) error {
	if name == "" || len(name) > MaxName || !utf8.ValidString(name) || name != strings.TrimSpace(name) ||
		strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return fail.As(fail.ErrUsage, "%.80q is not a name: use 1 to %d bytes of printable text", name, MaxName)
	}
	return nil
}

// issue makes a credential under authority, or a new authority if that is nil.
func issue(authority *Credential, role Role, name string) (*Credential, error) {
	public, secret, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{Organization: []string{format}, OrganizationalUnit: []string{string(role)}, CommonName: name},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC), // RFC 5280's "never"
		KeyUsage:              x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
	}
	if mayIssue(role, Mirror) {
		template.IsCA = true
		template.MaxPathLenZero = role == Registrar
		template.KeyUsage |= x509.KeyUsageCertSign
	}
	if authority == nil {
		authority = &Credential{certificate: template, secret: secret}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, authority.certificate, public, authority.secret)
	if err != nil {
		return nil, err
	}
	return assemble(der, secret)
}

func assemble(der []byte, secret ed25519.PrivateKey) (*Credential, error) {
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	identity, err := identify(certificate)
	if err != nil {
		return nil, err
	}
	if !secret.Public().(ed25519.PublicKey).Equal(certificate.PublicKey) {
		return nil, errors.New("the key doesn't belong to the certificate")
	}
	return &Credential{Identity: identity, certificate: certificate, secret: secret}, nil
}

func identify(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	public, ok := certificate.PublicKey.(ed25519.PublicKey)
	if !ok || !slices.Equal(subject.Organization, []string{format}) || len(subject.OrganizationalUnit) != 1 {
		return Identity{}, fmt.Errorf("the certificate is not a %s", format)
	}
	role := Role(subject.OrganizationalUnit[0])
	if role != Admin && role != Origin && !role.IsGranted() {
		return Identity{}, fmt.Errorf("unknown role %.32q", role)
	}
	return Identity{Role: role, Name: subject.CommonName, Key: hex.EncodeToString(public)}, nil
}
