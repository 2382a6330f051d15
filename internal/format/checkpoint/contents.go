package checkpoint

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// Recent is how many versions, how many ids and how many earlier checkpoints a checkpoint names.
const Recent = 10_000

// A section is one kind of record, and the first byte of its key. A later release may add
// sections, and fields at the end of a value.
type section byte

const (
	ancestors    section = 'a'
	dateGroups   section = 'j'
	dates        section = 'd'
	endings      section = 'x'
	endingsFrom  section = 'y'
	grants       section = 'g'
	grantGroups  section = 'k'
	ids          section = 'i'
	idsFrom      section = 'f'
	immutable    section = 'w'
	members      section = 'm'
	oldIDs       section = 'u'
	recoveries   section = 'r'
	reverted     section = 'b'
	revisions    section = 'o'
	signedOrders section = 'p'
	stages       section = 's'
	stagings     section = 'e'
	suiteDates   section = 'h'
	tags         section = 'n'
	takedowns    section = 't'
	tombstones   section = 'z'
	versions     section = 'v'
	warrants     section = 'q'
)

// key is that of the section's only record or, in a ring, of the count of all that it ever had.
func (s section) key() string { return string([]byte{byte(s)}) }

func (s section) numbered(n uint64) string { return string(binary.AppendUvarint([]byte{byte(s)}, n)) }

// Contents is what a checkpoint says, as far as this release knows its sections.
type Contents struct {
	// Versions are the latest that led to the head, oldest first. The last is the head.
	Versions []Version
	// IDs are the latest that have landed, oldest first, and OldIDs the rest. None is missing from version IDsFrom on.
	IDs     []ID
	OldIDs  Filter
	IDsFrom uint64
	// Grants are all that the origin remembers, by name and then by key.
	Grants     []Grant
	Cluster    Cluster
	Takedowns  trust.SignedTakedowns
	Recoveries []Recovery // oldest first
	Tags       []Tag      // the deleted too
	Dates      []Date     // in no order; [Draft.Add] leaves them out
	Stages     []Stage    // that are spreading
	// Revisions counts those of all the stages, spreading or not. Release 0.6.0 left it 0.
	Revisions uint64
	// Endings are the latest, oldest first. None is missing from version EndingsFrom on.
	Endings     []Ending
	EndingsFrom uint64
	Paths       PathRules
	Reverted    []Reverted // the latest, oldest first
	Warrants    []Warrant  // unverified
}

// A Version is the ID of the root that has a number.
type Version struct {
	Number uint64
	Root   object.ID
}

func (v Version) encode() []byte { return append(binary.AppendUvarint(nil, v.Number), v.Root[:]...) }

func readVersion(in *reader) Version {
	v := Version{Number: in.number()}
	in.fill(v.Root[:])
	return v
}

// RootOf returns the ID of the root with a number, if that is among [Contents.Versions].
func (c *Checkpoint) RootOf(number uint64) (root object.ID, named bool) {
	table := c.table()
	count := asNumber(table.get(versions.key()))
	kept := min(count, Recent)
	nth := func(i int) Version {
		return readVersion(&reader{data: []byte(table.get(versions.numbered((count - kept + uint64(i)) % Recent)))})
	}
	at, named := sort.Find(int(kept), func(i int) int { return cmp.Compare(number, nth(i).Number) })
	if !named {
		return object.ID{}, false
	}
	return nth(at).Root, true
}

// NameSize is the length of the digest of a publisher's name and an id.
const NameSize = 15

// An ID is a publish that landed under an --id.
type ID struct {
	Name    [NameSize]byte
	Version uint64
	Made    bool // or else it changed nothing, and Version was the head
	// Doubtful says that a recovery couldn't tell whether the head descends from Version.
	Doubtful bool
	// Staged says that it went to a stage, which was then at Revision, and which Version landed.
	Staged   bool
	Revision uint64
	// Digest stands for what it asked for. It is zero for one that landed under release 0.6.0.
	Digest [NameSize]byte
}

// The bits of an id's flags.
const (
	idMade = 1 << iota
	idDoubtful
	idStaged
	idDigested
)

func (id ID) encode() []byte {
	var flags byte
	if id.Made {
		flags |= idMade
	}
	if id.Doubtful {
		flags |= idDoubtful
	}
	var rest []byte
	if id.Staged {
		flags |= idStaged
		rest = binary.AppendUvarint(rest, id.Revision)
	}
	if id.Digest != [NameSize]byte{} {
		flags |= idDigested
		rest = append(rest, id.Digest[:]...)
	}
	return append(append(binary.AppendUvarint(id.Name[:], id.Version), flags), rest...)
}

func readID(in *reader) (id ID) {
	in.fill(id.Name[:])
	id.Version = in.number()
	flags := in.number()
	id.Made, id.Doubtful = flags&idMade != 0, flags&idDoubtful != 0
	if id.Staged = flags&idStaged != 0; id.Staged {
		id.Revision = in.number()
	}
	if flags&idDigested != 0 {
		in.fill(id.Digest[:])
	}
	return id
}

// A KeyHash stands for a credential's public key.
type KeyHash [sha256.Size]byte

const keyHashPrefix = "sha256:"

// HashKey returns the hash of a key in hex. It also reads what [KeyHash.String] returned, which is
// all that a grant has for a key once it has been restored from a checkpoint.
func HashKey(key string) KeyHash {
	if text, hashed := strings.CutPrefix(key, keyHashPrefix); hashed {
		if id, err := object.ParseID(text); err == nil {
			return KeyHash(id)
		}
	}
	return sha256.Sum256([]byte(key))
}

func (h KeyHash) String() string { return keyHashPrefix + hex.EncodeToString(h[:]) }

// A Cluster is the origin's nodes.
type Cluster struct {
	Name    string   `json:"name"`
	Members []Member `json:"members"`
	// Removed are the IDs of former members, whose credentials are void.
	Removed []uint64 `json:"removed,omitempty"`
}

// A Member is an origin node.
type Member struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"` // the public HOST:PORT
}

// Equal reports whether two clusters are the same in every field.
func (c Cluster) Equal(other Cluster) bool { return slices.Equal(c.encode(), other.encode()) }

func (c Cluster) encode() []byte {
	data := binary.AppendUvarint(appendBytes(nil, c.Name), uint64(len(c.Members)))
	for _, m := range c.Members {
		data = appendBytes(binary.AppendUvarint(data, m.ID), m.Address)
	}
	data = binary.AppendUvarint(data, uint64(len(c.Removed)))
	for _, id := range c.Removed {
		data = binary.AppendUvarint(data, id)
	}
	return data
}

func readCluster(in *reader) Cluster {
	c := Cluster{Name: string(in.bytes())}
	in.list(func() { c.Members = append(c.Members, Member{in.number(), string(in.bytes())}) })
	in.list(func() { c.Removed = append(c.Removed, in.number()) })
	return c
}

// TakedownsAfter returns the signed takedown orders, if they changed after checkpoint number seq.
func (c *Checkpoint) TakedownsAfter(seq uint64) []byte {
	for r := range c.table().changedAfter(seq) {
		if r.key == takedowns.key() {
			return []byte(r.value)
		}
	}
	return nil
}

// asNumber reads a value that is one number. An absent one is 0.
func asNumber(value string) uint64 {
	n, _ := binary.Uvarint([]byte(value))
	return n
}

// Contents decodes the checkpoint. It fails only for one that no origin would sign.
func (c *Checkpoint) Contents() (Contents, error) {
	all := Contents{Tags: c.Tags(), Reverted: c.Reverted()}
	var err error
	table := c.table()
	if all.Versions, err = readRing(table, versions, readVersion); err != nil {
		return Contents{}, fmt.Errorf("the checkpoint's versions: %w", err)
	}
	if all.IDs, err = readRing(table, ids, readID); err != nil {
		return Contents{}, fmt.Errorf("the checkpoint's ids: %w", err)
	}
	if all.Endings, err = readRing(table, endings, readEnding); err != nil {
		return Contents{}, fmt.Errorf("the checkpoint's ended revisions: %w", err)
	}
	if all.Takedowns, err = trust.ParseTakedowns([]byte(table.get(takedowns.key()))); err != nil {
		return Contents{}, err
	}
	if all.Stages, err = c.Stages(); err != nil {
		return Contents{}, err
	}
	for r := range table.changedAfter(0) {
		in := &reader{data: []byte(r.value)}
		switch section(r.key[0]) {
		case dates:
			all.Dates = append(all.Dates, parseDate(r.value))
		case oldIDs:
			all.OldIDs.readBlock(asNumber(r.key[1:]), in)
		case idsFrom:
			all.IDsFrom = in.number()
		case revisions:
			all.Revisions = in.number()
		case endingsFrom:
			all.EndingsFrom = in.number()
		case grants:
			if r.value != forgottenGrant {
				all.Grants = append(all.Grants, readGrant(r.key[1:], in))
			}
		case grantGroups:
			all.Grants = append(all.Grants, readGrantGroup(in)...)
		case dateGroups:
			all.Paths.SuiteDates = append(all.Paths.SuiteDates, readDateGroup(in)...)
		case immutable, tombstones, suiteDates:
			all.Paths.read(r.key, in)
		case warrants:
			w, _ := c.Warrant(readWarrant(r.key[1:], nil).Subject)
			all.Warrants = append(all.Warrants, w)
		case members:
			all.Cluster = readCluster(in)
		case recoveries:
			all.Recoveries = append(all.Recoveries, readRecovery(asNumber(r.key[1:]), in))
		}
		if in.err != nil {
			return Contents{}, fmt.Errorf("the checkpoint's section %q: %w", r.key[0], in.err)
		}
	}
	SortGrants(all.Grants)
	slices.SortFunc(all.Recoveries, func(a, b Recovery) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return all, nil
}

// Covers reports whether c has every key, key's end, rule for paths and takedown in force that another has. It may have forgotten an expired key.
func (c *Checkpoint) Covers(other *Checkpoint) bool {
	own, err := c.Contents()
	its, itsErr := other.Contents()
	if err != nil || itsErr != nil {
		return false
	}
	states := map[KeyHash]GrantState{}
	for _, g := range own.Grants {
		states[g.Key] = g.State
	}
	for _, g := range its.Grants {
		if state, known := states[g.Key]; (!known && g.State != Expired) || (known && g.State.Outlasts(state)) {
			return false
		}
	}
	for _, i := range its.Paths.Immutable {
		if !slices.ContainsFunc(own.Paths.Immutable, func(known Immutable) bool { return known.Pattern == i.Pattern }) {
			return false
		}
	}
	if !c.Lacking(its.Paths).IsEmpty() {
		return false
	}
	return !slices.ContainsFunc(its.Takedowns.Orders, func(o trust.Order) bool { return !o.Lifted && own.Takedowns.Check(o.File) == nil })
}

// SortGrants puts grants in the order of [Contents].
func SortGrants(list []Grant) {
	slices.SortFunc(list, func(a, b Grant) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), slices.Compare(a.Key[:], b.Key[:]), cmp.Compare(a.State, b.State))
	})
}

// readRing returns what a ring still has, oldest first. See [Draft.push].
func readRing[T any](table *node, ring section, read func(*reader) T) (items []T, err error) {
	count := asNumber(table.get(ring.key()))
	for n := count - min(count, Recent); n < count; n++ {
		in := &reader{data: []byte(table.get(ring.numbered(n % Recent)))}
		items = append(items, read(in))
		if in.err != nil {
			return nil, in.err
		}
	}
	return items, nil
}
