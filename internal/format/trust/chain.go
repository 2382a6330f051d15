package trust

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/note"

	"github.com/harborline/slipway/internal/base/fail"
)

var (
	// ErrUnknownKey is a note that no key in the chain signed. It is forged
	// unless the chain is behind: fetch key list Seq()+1 and try again.
	ErrUnknownKey = fail.As(fail.ErrCorrupt, "signed by an unknown key")
	// ErrRetiredKey is a heartbeat or mirror list from before a rotation, or a
	// root outside its key's range.
	ErrRetiredKey = fail.As(fail.ErrCorrupt, "signed by a retired key")
)

// Chain is a repository's verified key lists, from the first to the newest
// known. It is immutable, and so safe for concurrent use.
type Chain struct {
	repository string
	root       note.Verifiers
	notes      [][]byte
	latest     KeyList
	online     []note.Verifier // parallel to latest.Keys
}

// NewChain returns a chain that holds no key list yet, and so believes nothing
// but the root key.
func NewChain(repository, rootPublic string) (*Chain, error) {
	root, err := note.NewVerifier(rootPublic)
	if err != nil {
		return nil, corrupt("root key: %w", err)
	}
	return &Chain{repository: repository, root: note.VerifierList(root)}, nil
}

// Extend returns the chain with its next key list added.
func (c *Chain) Extend(signed []byte) (*Chain, error) { return c.SkipTo(c.Seq()+1, signed) }

// SkipTo returns the chain with a later key list added, and none of those between. Each list
// repeats all earlier keys, so only a server that passes lists on needs every one.
func (c *Chain) SkipTo(seq uint64, signed []byte) (*Chain, error) {
	list, opened, err := c.openKeyList(signed)
	if err != nil {
		return nil, err
	}
	if list.Seq != seq {
		return nil, corrupt("key list %d: list %d comes next", list.Seq, seq)
	}
	if err := list.follows(c.latest); err != nil {
		return nil, corrupt("key list %d: %w", list.Seq, err)
	}
	kept, err := withoutUnverified(opened)
	if err != nil {
		return nil, err
	}
	next := *c
	next.latest = list
	next.notes = slices.Concat(c.notes, make([][]byte, seq-c.Seq()-1), [][]byte{kept})
	next.online = slices.Concat(c.online, verifiersOf(list.Keys[len(c.online):]))
	return &next, nil
}

// verifiersOf takes keys of a list that has been validated.
func verifiersOf(keys []OnlineKey) (verifiers []note.Verifier) {
	for _, key := range keys {
		verifier, _ := note.NewVerifier(key.Key)
		verifiers = append(verifiers, verifier)
	}
	return verifiers
}

// Repository returns the name that every note must carry.
func (c *Chain) Repository() string { return c.repository }

// Seq returns the number of the newest key list.
func (c *Chain) Seq() uint64 { return c.latest.Seq }

// Note returns signed key list seq, or nil if the chain doesn't hold it.
func (c *Chain) Note(seq uint64) []byte {
	if seq == 0 || seq > c.Seq() {
		return nil
	}
	return c.notes[seq-1]
}

// Through returns the chain as a server knows it whose newest key list is seq.
func (c *Chain) Through(seq uint64) *Chain {
	list, err := c.OpenKeyList(c.Note(seq))
	if err != nil { // the chain doesn't reach that far
		return c
	}
	earlier := *c
	earlier.latest = list
	earlier.notes = c.notes[:seq]
	earlier.online = c.online[:seq]
	return &earlier
}

// Latest returns the newest key list.
func (c *Chain) Latest() KeyList {
	list := c.latest
	list.Keys = slices.Clone(list.Keys)
	return list
}

// OpenRoot verifies that a root was signed by the key whose range holds its version.
func (c *Chain) OpenRoot(signed []byte) (SignedRoot, error) {
	var r Root
	kept, err := c.openOnline(signed, &r, &r.Repository, func(k OnlineKey) bool { return k.signs(r.Version) })
	if errors.Is(err, ErrRetiredKey) && c.abandoned(signed, r.Version) {
		return SignedRoot{}, fmt.Errorf("version %d: %w", r.Version, ErrAbandoned)
	}
	if err != nil {
		return SignedRoot{}, err
	}
	return SignedRoot{r, kept}, nil
}

// OpenHeartbeat verifies a heartbeat under the current key. Judging its age is
// the caller's business.
func (c *Chain) OpenHeartbeat(signed []byte) (Heartbeat, error) {
	var h Heartbeat
	if _, err := c.openOnline(signed, &h, &h.Repository, c.isCurrent); err != nil {
		return Heartbeat{}, err
	}
	return h, nil
}

// OpenMirrors verifies a mirror list under the current key.
func (c *Chain) OpenMirrors(signed []byte) (MirrorList, error) {
	var l MirrorList
	if _, err := c.openOnline(signed, &l, &l.Repository, c.isCurrent); err != nil {
		return MirrorList{}, err
	}
	return l, nil
}

func (c *Chain) isCurrent(k OnlineKey) bool { return k == c.latest.Current() }

// openOnline fills d from a note that an entitled online key signed.
func (c *Chain) openOnline(signed []byte, d document, repository *string, allowed func(OnlineKey) bool) ([]byte, error) {
	opened, err := c.open(signed, d, repository, note.VerifierList(c.online...))
	if err != nil {
		return nil, err
	}
	for i, verifier := range c.online {
		signedIt := func(s note.Signature) bool { return s.Hash == verifier.KeyHash() }
		if allowed(c.latest.Keys[i]) && slices.ContainsFunc(opened.Sigs, signedIt) {
			kept, err := withoutUnverified(opened)
			if err != nil {
				return nil, err
			}
			if _, isRoot := d.(*Root); isRoot {
				kept = keepNames(kept, opened, verifier)
			}
			return kept, nil
		}
	}
	if opened.Sigs[0].Hash == c.online[len(c.online)-1].KeyHash() {
		return nil, corrupt("%s note is outside its key's range of versions", d.kind().name)
	}
	return nil, corrupt("%s note: %w", d.kind().name, ErrRetiredKey)
}

// open fills d, whose repository field the pointer refers to, from a note that
// one of the keys signed.
func (c *Chain) open(signed []byte, d document, repository *string, keys note.Verifiers) (*note.Note, error) {
	opened, err := parse(signed, d, keys)
	switch {
	case err != nil:
		return nil, err
	case *repository != c.repository:
		return nil, corrupt("%s note is for repository %q, not %q", d.kind().name, *repository, c.repository)
	case len(opened.Sigs) == 0:
		return nil, corrupt("%s note: %w", d.kind().name, ErrUnknownKey)
	}
	return opened, nil
}

// parse fills d and returns the note, with those signatures checked that are
// by one of the keys. There may be none.
func parse(signed []byte, d document, keys note.Verifiers) (*note.Note, error) {
	if err := checkSize(signed, d.kind()); err != nil {
		return nil, err
	}
	opened, err := note.Open(signed, keys)
	if unverified, ok := errors.AsType[*note.UnverifiedNoteError](err); ok {
		opened = unverified.Note
	} else if err != nil {
		return nil, corrupt("%s note: %w", d.kind().name, err)
	}
	return opened, decode(opened.Text, d)
}

func checkSize(signed []byte, k kind) error {
	if len(signed) > k.maxSize {
		return corrupt("%s note has %d bytes; the limit is %d", k.name, len(signed), k.maxSize)
	}
	return nil
}

// withoutUnverified drops unverified signatures, so that nothing a relay appends
// to a note is stored or passed on.
func withoutUnverified(n *note.Note) ([]byte, error) {
	return note.Sign(&note.Note{Text: n.Text, Sigs: n.Sigs})
}
