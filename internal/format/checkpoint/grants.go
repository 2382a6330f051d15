package checkpoint

import (
	"encoding/binary"
	"slices"
)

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

// No record can be deleted, so a key that will expire has none of its own. It shares one of a fixed number with other
// such keys, and leaves nothing behind when it is taken out of that.
const grantGroupBits = 12

func (h KeyHash) ownRecord() string { return grants.key() + string(h[:]) }

func (h KeyHash) groupRecord() string {
	return grantGroups.numbered(uint64(binary.BigEndian.Uint16(h[:]) >> (16 - grantGroupBits)))
}

// Grant returns a key's.
func (c *Checkpoint) Grant(key KeyHash) (_ Grant, found bool) {
	for _, g := range readGrantGroup(&reader{data: []byte(c.table().get(key.groupRecord()))}) {
		if g.Key == key {
			return g, true
		}
	}
	own := c.table().get(key.ownRecord())
	return readGrant(string(key[:]), &reader{data: []byte(own)}), own != "" && own != forgottenGrant
}

// forgottenGrant is what remains in the record of a key that had one of its own.
var forgottenGrant = string(Grant{State: Expired}.encode())

// GroupGrants has keys that will expire share records, as they do from release 0.8.0 on.
func (d *Draft) GroupGrants() { d.groupsGrants = true }

// SetGrant adds a grant, or replaces the one for its key.
func (d *Draft) SetGrant(g Grant) {
	if d.groupsGrants && g.TTL != 0 && d.get(g.Key.ownRecord()) == "" {
		d.setInGroup(g.Key, g)
		return
	}
	d.setInGroup(g.Key)
	d.set(g.Key.ownRecord(), g.encode())
}

// ForgetGrant takes a key's grant out, if there is one.
func (d *Draft) ForgetGrant(key KeyHash) {
	d.setInGroup(key)
	if d.get(key.ownRecord()) != "" {
		d.set(key.ownRecord(), []byte(forgottenGrant))
	}
}

// setInGroup replaces what a key's group has for it.
func (d *Draft) setInGroup(key KeyHash, with ...Grant) {
	group := readGrantGroup(&reader{data: []byte(d.get(key.groupRecord()))})
	group = append(slices.DeleteFunc(group, func(g Grant) bool { return g.Key == key }), with...)
	slices.SortFunc(group, func(a, b Grant) int { return slices.Compare(a.Key[:], b.Key[:]) })
	var value []byte
	for _, g := range group {
		value = appendBytes(append(value, g.Key[:]...), g.encode())
	}
	d.set(key.groupRecord(), value)
}

func readGrantGroup(in *reader) (group []Grant) {
	for len(in.data) > 0 {
		key := string(in.take(uint64(len(KeyHash{}))))
		fields := &reader{data: in.bytes()}
		group = append(group, readGrant(key, fields))
		if fields.err != nil {
			in.data, in.err = nil, fields.err
		}
	}
	return group
}
