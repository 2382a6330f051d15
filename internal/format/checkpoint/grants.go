package checkpoint

import "encoding/binary"

// A GrantState says whether a key may act.
type GrantState uint64

// The states of a grant.
const (
	InForce   GrantState = iota
	Suspended            // by a recovery, until the admin resumes it
	Revoked              // for good
	Expired              // likewise, though it may yet be revoked
)

// HasEnded reports whether the key will never act again.
func (s GrantState) HasEnded() bool { return s != InForce && s != Suspended }

// Outlasts reports whether s is an end, and one that replaces the other state.
func (s GrantState) Outlasts(other GrantState) bool {
	return s.HasEnded() && (!other.HasEnded() || (other == Expired && s != Expired))
}

// A Grant lets one key act in a role.
type Grant struct {
	Key      KeyHash
	State    GrantState
	Name     string
	Role     string
	Prefixes []string // none: the whole tree
	AddOnly  bool
	// TTL is how many seconds it was granted for, or 0 for ever. Expires is the Unix time at which they end.
	TTL     uint32
	Expires int64
}

func (g Grant) encode() []byte {
	data := appendBytes(appendBytes(binary.AppendUvarint(nil, uint64(g.State)), g.Name), g.Role)
	data = binary.AppendUvarint(data, uint64(len(g.Prefixes)))
	for _, prefix := range g.Prefixes {
		data = appendBytes(data, prefix)
	}
	var addOnly uint64
	if g.AddOnly {
		addOnly = 1
	}
	for _, limit := range []uint64{addOnly, uint64(g.TTL), uint64(g.Expires)} {
		data = binary.AppendUvarint(data, limit)
	}
	return data
}

func readGrant(key string, in *reader) Grant {
	g := Grant{State: GrantState(in.number()), Name: string(in.bytes()), Role: string(in.bytes())}
	copy(g.Key[:], key)
	in.list(func() { g.Prefixes = append(g.Prefixes, string(in.bytes())) })
	g.AddOnly, g.TTL, g.Expires = in.number() != 0, uint32(in.number()), int64(in.number())
	return g
}
