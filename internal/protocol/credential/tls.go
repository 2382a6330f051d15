package credential

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
)

// ErrStranger is a certificate that the repository's admin did not issue.
var ErrStranger = errors.New("not issued for this repository")

// ServerTLS returns the settings of an origin node's TLS port, which admits
// every holder of a credential under the authority, given as PEM.
func (c *Credential) ServerTLS(authority string) (*tls.Config, error) {
	return c.tlsConfig(authority, func(Identity) error { return nil })
}

// removedNode is the type of a PEM block that follows the authority's certificate,
// and holds the name of an origin node whose credential is void. Programs that
// don't know of it read only the certificate.
const removedNode = "SLIPWAY REMOVED NODE V1"

// WithoutNode returns an authority under which the named origin node is a stranger.
func WithoutNode(authority, name string) string { return withBlock(authority, removedNode, name) }

// WithRemovedNodes returns an authority's certificate alone, under which no node is a stranger.
func WithRemovedNodes(authority string) string {
	block, _ := pem.Decode([]byte(authority))
	if block == nil {
		return authority
	}
	return encodePEM(block.Type, block.Bytes)
}

// IsRemoved reports whether an authority names an origin node's credential as void.
func IsRemoved(authority, name string) bool {
	return slices.Contains(blocks(authority, removedNode), name)
}

// knownNode is the type of a further PEM block, which holds the name of a node that has been a member.
const knownNode = "SLIPWAY NODE V1"

// WithNode returns an authority that remembers an origin node, for a recovery to void.
func WithNode(authority, name string) string { return withBlock(authority, knownNode, name) }

// Nodes returns the names that [WithNode] added.
func Nodes(authority string) []string { return blocks(authority, knownNode) }

// recovery is the type of a further PEM block, which holds a signed key list from after a recovery.
const recovery = "SLIPWAY RECOVERY V1"

// WithRecovery returns an authority that carries such a list.
func WithRecovery(authority string, keyList []byte) string {
	return withBlock(authority, recovery, string(keyList))
}

// Recovery returns the last list that [WithRecovery] added, unverified, or nil.
func Recovery(authority string) (keyList []byte) {
	lists := blocks(authority, recovery)
	if len(lists) == 0 {
		return nil
	}
	return []byte(lists[len(lists)-1])
}

// withBlock adds a PEM block to an authority that lacks it.
func withBlock(authority, kind, content string) string {
	if slices.Contains(blocks(authority, kind), content) {
		return authority
	}
	return strings.TrimSpace(authority) + "\n" + encodePEM(kind, []byte(content))
}

func blocks(authority, kind string) (contents []string) {
	for block, rest := pem.Decode([]byte(authority)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == kind {
			contents = append(contents, string(block.Bytes))
		}
	}
	return contents
}

// ClientTLS returns the settings for reaching an origin node. The server must hold
// an Origin credential that the authority still stands by; its host name doesn't matter.
func (c *Credential) ClientTLS(authority string) (*tls.Config, error) {
	return c.tlsConfig(authority, func(server Identity) error {
		if server.Role != Origin {
			return fmt.Errorf("the server is %s %q, not an origin node", server.Role, server.Name)
		}
		if IsRemoved(authority, server.Name) {
			return fmt.Errorf("the server is origin node %s, which has been removed", server.Name)
		}
		return nil
	})
}

func (c *Credential) tlsConfig(authority string, admit func(Identity) error) (*tls.Config, error) {
	block, _ := pem.Decode([]byte(authority))
	if block == nil {
		return nil, fail.As(fail.ErrUsage, "the repository's authority is not a PEM certificate")
	}
	issuer, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fail.As(fail.ErrUsage, "the repository's authority: %w", err)
	}
	if !isIssuedUnder(issuer, c.chain()) {
		return nil, fmt.Errorf("the key of %s was %w", c, ErrStranger)
	}
	own := tls.Certificate{PrivateKey: c.secret, Leaf: c.certificate}
	for _, certificate := range c.chain() {
		own.Certificate = append(own.Certificate, certificate.Raw)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{own},
		// The stock checks go by clock and host name. VerifyConnection replaces
		// them at both ends, and runs on resumed connections too.
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !isIssuedUnder(issuer, state.PeerCertificates) {
				return fmt.Errorf("the other end's certificate was %w", ErrStranger)
			}
			peer, err := identify(state.PeerCertificates[0])
			if err != nil {
				return err
			}
			return admit(peer)
		},
	}, nil
}

// isIssuedUnder reports whether the authority signed a chain's only certificate, or that of a registrar or publisher that could and did.
func isIssuedUnder(authority *x509.Certificate, chain []*x509.Certificate) bool {
	if len(chain) == 0 || len(chain) > 2 || chain[len(chain)-1].CheckSignatureFrom(authority) != nil {
		return false
	}
	if len(chain) == 1 {
		return true
	}
	holder, holderErr := identify(chain[0])
	issuer, issuerErr := identify(chain[1])
	if holderErr != nil || issuerErr != nil || !mayIssue(issuer.Role, holder.Role) {
		return false
	}
	if issuer.Role == Publisher && MakerName(holder.Name) != issuer.Name {
		return false
	}
	// The role says who may issue. CheckSignatureFrom would ask for the CA flag, which no publisher's certificate has.
	return chain[1].CheckSignature(chain[0].SignatureAlgorithm, chain[0].RawTBSCertificate, chain[0].Signature) == nil
}

// Peer returns who is at the other end of a connection that was made with
// [Credential.ServerTLS] or [Credential.ClientTLS]. It is zero, with no role,
// if the other end showed no credential.
func Peer(state tls.ConnectionState) Identity {
	if len(state.PeerCertificates) == 0 {
		return Identity{}
	}
	peer, _ := identify(state.PeerCertificates[0])
	peer.Maker = makerIn(state.PeerCertificates)
	return peer
}
