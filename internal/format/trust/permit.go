package trust

import "golang.org/x/mod/sumdb/note"

// A permit is the root key's word that a credential is recovering the origin, or an online key's that it is a node of the recovered one.
type permit struct{ Repository, Credential string }

func (*permit) kind() kind { return kind{"permit", 4 << 10} }

func (p *permit) fields(c *codec) {
	c.line("repository", &p.Repository)
	c.line("credential", &p.Credential)
}

func (p permit) Validate() error { return checkLength("the repository's name", p.Repository, MaxName) }

// SignPermit lets the credential with that key read what is private from nodes that have no leader.
func (s Signer) SignPermit(repository, credential string) ([]byte, error) {
	return s.sign(&permit{repository, credential})
}

// Permits reports whether a note is the root key's permit for a credential.
func (c *Chain) Permits(signed []byte, credential string) bool {
	return c.permits(c.root, signed, credential)
}

// PermitsUnder is [Chain.Permits] for the current key of a list, which need not be in the chain.
func (c *Chain) PermitsUnder(list KeyList, signed []byte, credential string) bool {
	online, err := note.NewVerifier(list.Current().Key)
	return err == nil && c.permits(note.VerifierList(online), signed, credential)
}

func (c *Chain) permits(by note.Verifiers, signed []byte, credential string) bool {
	var p permit
	_, err := c.open(signed, &p, &p.Repository, by)
	return err == nil && p.Credential == credential
}
