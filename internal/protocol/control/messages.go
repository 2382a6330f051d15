// Package control is the authenticated API that publishers, admins, mirrors
// and origin nodes speak to the origin's leader, over TLS on PORT+1.
//
// Every call is safe to repeat, which is what lets [Client] follow the leader
// through elections. docs/reference/control-api.md gives the encoding.
package control

import (
	"context"
	"net/url"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/object"
)

// Limits on what one call may carry.
const (
	MaxIDs     = 16384    // objects in one Missing call
	MaxUpload  = 32 << 20 // bytes in one Upload call
	MaxMessage = 1 << 20  // bytes of one JSON request
	MaxName    = 200      // bytes of a Request's Name
)

// A Path is a path in the tree. It may hold any bytes, so in JSON it is
// percent-encoded.
type Path string

// MarshalText percent-encodes the path.
func (p Path) MarshalText() ([]byte, error) {
	return []byte(strings.ReplaceAll(url.PathEscape(string(p)), "%2F", "/")), nil
}

// UnmarshalText undoes MarshalText.
func (p *Path) UnmarshalText(text []byte) error {
	plain, err := url.PathUnescape(string(text))
	*p = Path(plain)
	return err
}

// An Opening asks for a [Ticket].
type Opening struct {
	Name string `json:"name,omitempty"` // that the request will have
	// Quick says that the ticket may be Unconfirmed.
	Quick bool `json:"quick,omitempty"`
	// Staged says that the request will add to a stage, so that others may go first.
	Staged bool `json:"staged,omitempty"`
	// Uplink, unless zero, is the rate of the last upload. It limits the lanes, and isn't sent.
	Uplink units.Rate `json:"-"`
}

// A Ticket opens one publish.
type Ticket struct {
	// ID names the request. The origin issues it so that it can tell a request
	// that it has never seen from one that it has forgotten.
	ID        string `json:"id"`
	Version   uint64 `json:"version"`        // the head
	Root      []byte `json:"root,omitempty"` // the head's signed note
	Publisher string `json:"publisher"`
	Prefixes  []Path `json:"prefixes,omitempty"` // none: the whole tree
	AddOnly   bool   `json:"add_only,omitempty"`
	Doubt     *Doubt `json:"doubt,omitempty"`
	// KeySeq is what a doubt would have, for asking this leader if it falls silent.
	KeySeq uint64 `json:"key_seq,omitempty"`
	// Unconfirmed says that no quorum was asked, as it is far away. Version may then be behind.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Lanes is how many connections the request may open for [UploadPiece].
	Lanes int `json:"lanes,omitempty"`
	// These three are always set. A publisher on 0.7.0 leaves parts of its request out without them.
	Unfolds      bool `json:"unfolds,omitempty"`
	Judges       bool `json:"judges,omitempty"`
	KeepsEmbargo bool `json:"keeps_embargo,omitempty"`
	// NameUsed says that the opening's name has landed, so that the request will change nothing.
	NameUsed bool `json:"name_used,omitempty"`
	// Named then says what that request made, if the origin still knows.
	Named *Outcome `json:"named,omitempty"`
	// Alone says that the origin knows of no other node, present or past, and of no recovery.
	Alone bool `json:"alone,omitempty"`
	// Lapses counts the keys whose time has run out.
	Lapses uint64 `json:"lapses,omitempty"`
	// StageMarks counts the calls that have opened or closed a stage's name.
	StageMarks uint64 `json:"stage_marks,omitempty"`
	// Job, if the opening has a name, is the same for all jobs' keys under which the request would be known again.
	Job string `json:"job,omitempty"`
}

// A Request describes a publish. Its changes follow it as a stream.
type Request struct {
	ID string `json:"id"` // from a Ticket; it is decided once
	// Name is the publisher's own name for the change. Once a request with this
	// name has landed, later ones return its outcome.
	Name    string `json:"name,omitempty"`
	Message string `json:"message,omitempty"`
	// Base, unless 0, is the version that says what each path held before.
	Base uint64 `json:"base,omitempty"`
	// Scope is the folder that the publish covers, for Sync and the mass-delete guard.
	Scope Path `json:"scope,omitempty"`
	// Sync says that the changes name all that Scope is to hold, so that the rest
	// is deleted. They must begin with Scope itself, unless that is the root.
	Sync bool `json:"sync,omitempty"`
	// Expect, if set, is the node that Scope must be in the head, or zero for an empty or absent
	// folder. It may differ at excluded paths.
	Expect *object.ID `json:"expect,omitempty"`
	// Intact requires that the head still has all that Base has beneath Scope, but for excluded paths.
	Intact bool `json:"intact,omitempty"`
	// Stage, if set, names the stage that takes the changes, in place of the head.
	Stage string `json:"stage,omitempty"`
	// FromStage, if set, names staged changes that land ahead of the request's own, in the same version.
	FromStage StageRevision `json:"from_stage,omitzero"`
	// Intent is the rest of what the user meant. Without one, the changes are taken literally.
	// It is sent after the request, in IntentSize bytes. [Client.Publish] sets that.
	Intent     *Intent `json:"-"`
	IntentSize int     `json:"intent_size,omitempty"`
	// KeepTimes lets entries take the stamps in their changes, inside folders that
	// no version has had anything in.
	KeepTimes bool `json:"keep_times,omitempty"`
	// Folding, if set, stands for changes that the stream leaves out.
	Folding *Folding `json:"folding,omitempty"`
	// AllowOlderIndex lets an apt Release file's date go back.
	AllowOlderIndex bool `json:"allow_older_index,omitempty"`
	// AllowMissing lets an index name missing or other files, be unreadable, or keep its old signature.
	AllowMissing bool `json:"allow_missing,omitempty"`
	// Indexed is ignored. Release 0.7.0 sends it.
	Indexed uint64 `json:"indexed,omitempty"`
	// AllowUndo says that the user means to undo other publishes, where that may be a mistake.
	AllowUndo bool `json:"allow_undo,omitempty"`
	// TakesRebuilt says that the caller heeds [Outcome.Rebuilt]. Any other is refused instead.
	TakesRebuilt bool `json:"takes_rebuilt,omitempty"`
	// Undoes marks a revert that the publisher worked out, for the record: "of 7" or "to 7".
	Undoes string `json:"undoes,omitempty"`
	// UndoesIn is the folder to which that revert is held, and Amended the command that edited its result.
	UndoesIn Path `json:"undoes_in,omitempty"`
	Amended  Path `json:"amended,omitempty"`
	// Restores, unless 0, is the version whose content such a revert names.
	Restores uint64 `json:"restores,omitempty"`
	// Revert, unless 0, has the origin work out the changes that undo that version.
	Revert          uint64 `json:"revert,omitempty"`
	Overwrite       bool   `json:"overwrite,omitempty"`
	AllowMassDelete bool   `json:"allow_mass_delete,omitempty"`
	DryRun          bool   `json:"dry_run,omitempty"`
	// Effects, if set, takes a dry run's. A client calls it afresh for each node that it tries.
	// [Client.Publish] sets ListEffects to ask for them.
	Effects     Effects `json:"-"`
	ListEffects bool    `json:"list_effects,omitempty"`
	// Seen is the newest signed root that the publisher knows.
	Seen []byte `json:"seen,omitempty"`
	// KeyList is the newest signed key list that the publisher knows, unless that is the first. [Client.Publish] sets it.
	KeyList []byte `json:"key_list,omitempty"`
	// OnNewLeader, if set, is given a moment before the request goes to another node than it began at, or last went to.
	// A node that has failed to answer since counts as another.
	OnNewLeader func(context.Context) `json:"-"`
	// Nearest names the node that the publisher is much nearer to than this one, if any. [Client.Publish] sets it.
	Nearest string `json:"nearest,omitempty"`
	// Sent is what the publisher's clock showed. [Client.Publish] sets it.
	Sent time.Time `json:"sent,omitzero"`
}

// An Outcome is what a publish that landed did.
type Outcome struct {
	// Version holds the changes. It is the old head if there was nothing to
	// change, and in a dry run.
	Version uint64 `json:"version"`
	Root    []byte `json:"root,omitempty"` // Version's signed note, unless it has expired
	Made    bool   `json:"made"`           // whether the publish made a version
	// Staged is set for a publish to a stage. Made then says whether it made that revision, and Version was the head.
	Staged *StageRevision `json:"staged,omitempty"`
	// LandedIn is the version that has since taken that revision in, or 0.
	LandedIn uint64 `json:"landed_in,omitempty"`
	// FromStage is the last revision that the publish landed, if any.
	FromStage *StageRevision `json:"from_stage,omitempty"`
	// Repeated says that an earlier request with the same Name did this.
	Repeated bool `json:"repeated,omitempty"`
	// Rebuilt says that this request asks for more or other content than that one, which is not saved.
	Rebuilt bool   `json:"rebuilt,omitempty"`
	Added   uint64 `json:"added"`
	Changed uint64 `json:"changed"`
	Deleted uint64 `json:"deleted"`
	// FetchBytes is set by the publisher, after a dry run: the most content that a current mirror would fetch.
	FetchBytes *uint64 `json:"fetch_bytes,omitempty"`
	// Notes are only in the first reply, since the log doesn't keep them.
	Notes *Notes `json:"notes,omitempty"`
}

// A Settlement is the final word on a request.
type Settlement struct {
	Landed  bool    `json:"landed"`
	Outcome Outcome `json:"outcome,omitzero"`
}

// Keys is what the holder of the root key needs to write the next key list.
type Keys struct {
	Lists [][]byte `json:"lists"`          // the signed chain, from the list after the query's
	More  bool     `json:"more,omitempty"` // whether to ask again for later lists
	Head  uint64   `json:"head"`
}

// A KeysQuery asks for the key lists above After. If that is 0, they all come in one reply.
type KeysQuery struct {
	After uint64 `json:"after,omitempty"`
	// Hold is the longest that the head stands still afterwards, from 1 s to [MaxKeysHold].
	Hold time.Duration `json:"hold,omitempty"`
}

// MaxKeysHold bounds how long a rotation may stop publishing.
const MaxKeysHold = 16 * time.Second

// A Rotation replaces the online key, provided that the head has not moved.
type Rotation struct {
	List   []byte `json:"list"`   // the next key list, signed by the root key
	Secret string `json:"secret"` // the new online key
	Head   uint64 `json:"head"`   // the last version of the old one
	// OnlyCurrent casts no doubt on the keys that recoveries retired, whose late checkpoints thus still count.
	OnlyCurrent bool `json:"only_current,omitempty"`
}

// A Member is an origin node.
type Member struct {
	ID      uint64 `json:"id" toml:"id"`           // never reused; its credential bears it as a name
	Address string `json:"address" toml:"address"` // the public HOST:PORT
}

// A Cluster is the origin's nodes. Recovery starts one with a new name.
type Cluster struct {
	Name      string        `json:"name"`
	Members   []Member      `json:"members"`
	Removed   []uint64      `json:"removed,omitempty"` // the IDs of former members
	Retention time.Duration `json:"retention"`
	// KeyHolders are the addresses of the former members whose disks have the present online key.
	KeyHolders []string `json:"key_holders,omitempty"`
}

// None is the request or reply of a call that has none.
type None struct{}

// A Call names an endpoint whose request and reply are JSON.
type Call[In, Out any] string

// The calls. The three that carry binary data are in objects.go and publish.go.
const (
	Begin        Call[None, Ticket]       = "/v1/begin"
	BeginNamed   Call[Opening, Ticket]    = "/v1/begin"
	Settle       Call[string, Settlement] = "/v1/settle"
	AddGrant     Call[Grant, None]        = "/v1/grant"
	Revoke       Call[string, None]       = "/v1/revoke"
	ReadKeys     Call[KeysQuery, Keys]    = "/v1/keys"
	Rotate       Call[Rotation, None]     = "/v1/rotate"
	ReadCluster  Call[None, Cluster]      = "/v1/members"
	AddMember    Call[Member, None]       = "/v1/members/add"
	RemoveMember Call[Member, None]       = "/v1/members/remove"
)
