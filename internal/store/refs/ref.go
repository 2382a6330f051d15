// Package refs is a store's one list of the trees that it must keep.
//
// A ref is a name for such a tree. Its kind gives it a lifetime and a priority. Clean-up,
// repair, verification and takedowns walk the whole list, so a new kind needs only a row in
// the table of kinds, and an owner that adds and removes its refs.
package refs

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/format/object"
)

// A Kind says why a tree is kept. It is stored, and has no slash.
type Kind string

const (
	// Version is a retained version, named by its number.
	Version Kind = "version"
	// Entry is the tree of an origin's log entry, named by its hash. It is kept from before the
	// entry is stored until it is a version, or is known never to be one.
	Entry Kind = "entry"
	// Record is a tree of an origin's audit log, named by its hash.
	Record Kind = "record"
	// Patch is a patch, named by the number of the version that it leads to.
	Patch Kind = "patch"
	// SlowPatch is a version's patch for xz files, named likewise.
	SlowPatch Kind = "slow-patch"
	// Stage is a stage's tree on an origin node, and its content on a mirror, named by its hash.
	Stage Kind = "stage"
)

// A Lifetime says how a ref ends.
type Lifetime int

const (
	// UntilRemoved lasts until its owner removes it. The collector then frees its tree.
	UntilRemoved Lifetime = iota
	// UntilExpired ends durably, since readers are told of that.
	UntilExpired
	// Disposable is for a tree that is derived from other files' bytes, and that its owner can do
	// without. It is freed as it ends, while the store can still tell which objects were its own.
	Disposable
)

// A Priority orders repairs and checks, highest first.
type Priority int

// kinds has a row for each kind. One that a later release has stored gets the zero row: it is
// kept, and repaired last.
var kinds = map[Kind]struct {
	lifetime Lifetime
	priority Priority
	internal bool // its trees hold the program's own data, and no published files
	public   bool // anyone may have their objects
}{
	Version: {lifetime: UntilExpired, priority: 5, public: true},
	Entry:   {lifetime: UntilRemoved, priority: 4},
	Stage:   {lifetime: UntilRemoved, priority: 3},
	Record:  {lifetime: UntilRemoved, priority: 2, internal: true},
	Patch:   {lifetime: Disposable, priority: 1, internal: true, public: true},

	SlowPatch: {lifetime: Disposable, priority: 1, internal: true, public: true},
}

// HasFiles reports whether trees of the kind list published files, which a takedown must find.
func (k Kind) HasFiles() bool { return !kinds[k].internal }

// IsPublic reports whether anyone may have the objects of such trees.
func (k Kind) IsPublic() bool { return kinds[k].public }

// Lifetime says how refs of the kind end.
func (k Kind) Lifetime() Lifetime { return kinds[k].lifetime }

// Priority says how soon refs of the kind are repaired.
func (k Kind) Priority() Priority { return kinds[k].priority }

// A Ref names a tree. A list has one ref for each kind and name.
type Ref struct {
	Kind Kind
	Name string
	Tree object.ID
}

// Numbered returns the ref of a version, or of the patch that leads to it.
func Numbered(kind Kind, version uint64, tree object.ID) Ref {
	return Ref{kind, strconv.FormatUint(version, 10), tree}
}

// Hashed returns a ref that is named after its own tree.
func Hashed(kind Kind, tree object.ID) Ref { return Ref{kind, tree.String(), tree} }

// Number returns the version that was given to [Numbered].
func (r Ref) Number() uint64 {
	number, err := strconv.ParseUint(r.Name, 10, 64)
	if err != nil {
		return 0
	}
	return number
}

// String is the ref's kind and name, such as "patch/12".
func (r Ref) String() string { return string(r.Kind) + "/" + r.Name }

// compare puts the higher priority first, and within a kind the higher number.
func compare(a, b Ref) int {
	if a.Kind != b.Kind {
		return cmp.Or(cmp.Compare(b.Kind.Priority(), a.Kind.Priority()), cmp.Compare(a.Kind, b.Kind))
	}
	return cmp.Or(cmp.Compare(len(b.Name), len(a.Name)), cmp.Compare(b.Name, a.Name))
}

// The catalog's keys.
const (
	versionPrefix = "version/" // the signed root
	pinPrefix     = "pin/"     // the tree of any other ref, in hex
	expiredKey    = "expired"  // the highest version ever expired
)

// key is where the catalog has the ref. An entry's key has no kind, as in every earlier release.
func (r Ref) key() string {
	switch r.Kind {
	case Version:
		return versionPrefix + r.Name
	case Entry:
		return pinPrefix + r.Name
	default:
		return pinPrefix + r.String()
	}
}

// parsePin returns the ref whose key is pinPrefix and then name.
func parsePin(name string, tree object.ID) Ref {
	kind, rest, found := strings.Cut(name, "/")
	if !found {
		return Ref{Entry, name, tree}
	}
	return Ref{Kind(kind), rest, tree}
}
