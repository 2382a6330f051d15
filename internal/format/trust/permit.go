package trust

// A permit is the root key's word that a credential is recovering the origin.
type permit struct{ Repository, Credential string }

func (*permit) kind() kind { return kind{"permit", 4 << 10} }

func (p *permit) fields(c *codec) {
	c.line("repository", &p.Repository)
	c.line("credential", &p.Credential)
}

func (p permit) Validate() error { return checkLength("the repository's name", p.Repository, MaxName) }

// SignPermit lets the credential with that key read what is private from nodes that have no leader. Only the root key's signature counts.
func (s Signer) SignPermit(repository, credential string) ([]byte, error) {
	return s.sign(&permit{repository, credential})
}

// Permits reports whether a note is such a permit for a credential.
func (c *Chain) Permits(note []byte, credential string) bool {
	var p permit
	_, err := c.open(note, &p, &p.Repository, c.root)
	return err == nil && p.Credential == credential
}
