package plan

import (
	"cmp"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
)

// Evidence is all that a recovery has found out.
type Evidence struct {
	// Now is this machine's time.
	Now     time.Time
	Servers []Server
	Keys    Keys
	Log     Log
	// Roots are the versions that servers, backups and this disk have or announce. Only a committed
	// root is ever signed. A later key list may have withdrawn any of them.
	Roots []trust.SignedRoot
	// Sightings are versions that somebody has seen, and that may be on no server.
	Sightings []Sighting
	Accounts  []Account
	// Orders are more accounts, whose key lists may be known only once all the evidence is weighed.
	Orders []OrdersNote
	// Revoking are the keys whose revocation the admin asked for, and had no answer to.
	Revoking []checkpoint.KeyHash
	// StateErr is why this machine's state folder can't be read.
	StateErr error
	// Incomplete are the trees that were fetched, and that nobody gave whole.
	Incomplete map[object.ID]Damage
	// Republished are the files that a tree has with a later stamp than the takedown in force, by
	// SHA-256, as when a history didn't know of the order. The values are what those entries point to.
	Republished map[object.ID][]object.ID
	// Expired are the incomplete versions whose retention has ended since they were listed.
	Expired []uint64
	// Rootless are the versions that a backup lists, and whose roots it has lost.
	Rootless []uint64
	// Settled are the IDs of the roots that a recovery on this disk knew of, and withdrew.
	Settled map[object.ID]bool
}

// A Server is another origin node or a mirror. One that is silent may have anything.
type Server struct {
	Name   string // an origin node's HOST:PORT, or a mirror's URL, or else its key's name
	Origin bool
	Named  bool // by --mirror
	// Answered says that it said anything at all, and Err why it wasn't heard in full.
	Answered bool
	Err      error
	// Whole is the newest version that it says it has all of.
	Whole uint64
	// Working says that it can still acknowledge publishes.
	Working bool
	// Stranger says that its log was left out, since only the online key says that it is a member.
	Stranger bool
	// Clock is how far its clock is ahead of this machine's, if it gave the time.
	Clock *time.Duration
}

// Keys are the key lists that were found. Only Announced has been verified.
type Keys struct {
	// Announced is the longest chain that a server or this disk has.
	Announced *trust.Chain
	// Held are single lists that came from a running origin.
	Held []HeldList
	// Fences are the lists of recoveries that have stopped origin nodes.
	Fences     [][]byte
	Remembered Remembered
	// Sign is the root key's. Signing is deterministic, so it gives back a list that nobody has kept.
	Sign func(trust.KeyList) ([]byte, error)
}

// A HeldList is a signed key list, and where it was found.
type HeldList struct {
	By   string
	Note []byte
}

// Log is the best of the origin nodes' logs. It may be empty.
type Log struct {
	// Committed is its state at the last entry that it marks as committed.
	Committed LogState
	// Ends are its states before each later rotation, and at its end.
	Ends []LogState
	// Elected, Sole, Complete, Overrulable and Cut are as in consensus.Choice.
	Elected, Sole, Complete, Overrulable, Cut bool
	// RestoredAt, unless 0, was the head when a one-node origin was started on a copy of its folder.
	RestoredAt uint64
}

// A LogState is what a log's entries up to Index come to.
type LogState struct {
	Index   uint64
	Founded bool
	Chain   *trust.Chain
	Roots   []trust.SignedRoot // the retained versions, oldest first
	// HaltedBy, unless 0, is a version that the origin was shown and lacks. HaltedAt is such a checkpoint.
	HaltedBy uint64
	HaltedAt checkpoint.Position
	Account
}

// StateOf describes a state to which a log's entries up to index have been applied.
func StateOf(index uint64, s *state.State) (LogState, error) {
	contents, err := s.Contents()
	account := Account{Position: s.Checkpoint().Position(), Contents: contents, Unmirrored: new(s.Unmirrored())}
	account.KeySeq = s.Chain().Seq() // even if it has no checkpoint
	return LogState{
		Index: index, Founded: s.Founded(), Chain: s.Chain(), Roots: s.Roots(),
		HaltedBy: s.HaltedBy(), HaltedAt: s.HaltedAt, Account: account,
	}, err
}

func (l LogState) head() uint64 { return last(l.Roots).Version }

// An Account is one witness's word on the state besides the tree: a log's, a checkpoint's, or
// the admin's notes. A server of release 0.5.0 or earlier gives only takedowns.
type Account struct {
	// Position has no Seq unless this is a checkpoint, and no KeySeq for the admin's notes.
	checkpoint.Position
	checkpoint.Contents
	// OnMirror says that a running mirror has it.
	OnMirror bool
	// OnlyProvesLoss says that a server kept it only as a sign of lost data. A later key's log or checkpoint dismisses it.
	OnlyProvesLoss bool
	// Unmirrored is what only a log or a backup has. It is nil for all others.
	Unmirrored *state.Unmirrored
	// Earlier has a backup's last copies of those parts of Unmirrored that it failed to fetch.
	Earlier state.Unmirrored
	// NotedPaths are only in the admin's notes.
	NotedPaths []state.OrderedPath
}

// AccountOf decodes a checkpoint.
func AccountOf(c *checkpoint.Checkpoint) (Account, error) {
	contents, err := c.Contents()
	return Account{Position: c.Position(), Contents: contents}, err
}

func (a Account) orders() []trust.Order { return a.Takedowns.Orders }

func (a Account) head() uint64 { return last(a.Versions).Number }

func newestAccountFirst(a, b Account) int {
	return cmp.Or(cmp.Compare(b.KeySeq, a.KeySeq), cmp.Compare(b.Seq, a.Seq), cmp.Compare(b.Takedowns.Serial, a.Takedowns.Serial), cmp.Compare(b.Sum, a.Sum))
}

// An OrdersNote is a signed note of takedowns, not yet verified. It may be empty.
type OrdersNote struct {
	Note           []byte
	OnlyProvesLoss bool // as in [Account]
}

// A version is a number with one content. After a fork a number has several.
type version = checkpoint.Version

func versionOf(root trust.SignedRoot) version {
	return version{Number: root.Version, Root: root.ID()}
}

// A Sighting is a signed root, not yet verified.
type Sighting struct {
	By   string // who saw it, as the start of a sentence
	Note []byte
}

// Damage is why a tree isn't whole.
type Damage struct {
	Err error
	// WasWhole says that this disk once had all of it, and so can keep it as it is.
	WasWhole bool
	// Paths, unless empty, are what the content would lose if the rest of it were kept: Entries files and folders in all.
	Paths   []string
	Entries uint64
	// Rest is a stage's tree with only the WholeRevisions.
	Rest           state.StageTrees
	WholeRevisions map[uint64]bool
}

// last returns the last element, or the zero value.
func last[T any](list []T) (element T) {
	if len(list) > 0 {
		element = list[len(list)-1]
	}
	return element
}
