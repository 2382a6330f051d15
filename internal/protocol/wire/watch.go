package wire

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
)

// Head is what a client needs to open a session. Notes are as signed.
type Head struct {
	Root      Note   `json:"root"` // the newest version that the server holds whole
	Heartbeat Note   `json:"heartbeat,omitempty"`
	KeySeq    uint64 `json:"key_seq"` // the server's newest key list
	// Behind means that the server knows of a newer version.
	Behind bool `json:"behind,omitempty"`
	// MirrorsAt is the time in the server's mirror list.
	MirrorsAt time.Time `json:"mirrors_at,omitzero"`
	// Takedowns is the serial of the server's takedown orders.
	Takedowns  uint64              `json:"takedowns,omitempty"`
	Checkpoint checkpoint.Position `json:"checkpoint,omitzero"`
	// PatchNote is the newest patch note. Only a fresh head has it, unless it is asked for.
	PatchNote Note `json:"patch_note,omitempty"`
}

// Note is a signed note. Notes are UTF-8, so JSON carries them as text.
type Note []byte

// MarshalText returns the note unchanged.
func (n Note) MarshalText() ([]byte, error) { return n, nil }

// UnmarshalText keeps a copy of text.
func (n *Note) UnmarshalText(text []byte) error {
	*n = append(Note(nil), text...)
	return nil
}

// Watch says what a follower knows, and so what should wake it.
type Watch struct {
	// After is the newest version that the follower knows of. A newer one wakes it.
	After uint64
	// Nodes asks for the manifest nodes that are new since version After.
	Nodes bool
	// Patch lets the server send those nodes as a patch.
	Patch bool
	// KeySeq is the follower's newest key list. A newer one wakes it, unless it is 0.
	KeySeq uint64
	// Whole, unless 0, wakes the follower once the server holds a version at
	// least this high whole.
	Whole uint64
	// Takedowns, unless 0, wakes the follower once the server has orders with at
	// least this serial.
	Takedowns uint64
	// MirrorsAt, unless zero, wakes the follower once the server has a later mirror
	// list whose origin nodes don't have OriginsSum.
	MirrorsAt  time.Time
	OriginsSum uint64
	// Checkpoint, unless nil, is the follower's. A later one wakes it.
	Checkpoint *checkpoint.Position
	// Wait is the longest silence. Zero means MaxWait.
	Wait time.Duration
}

func (w Watch) query() url.Values {
	q := url.Values{"after": {strconv.FormatUint(w.After, 10)}}
	if w.Nodes {
		q.Set("nodes", "")
	}
	if w.Patch {
		q.Set("patch", "")
	}
	if w.KeySeq > 0 {
		q.Set("keys", strconv.FormatUint(w.KeySeq, 10))
	}
	if w.Whole > 0 {
		q.Set("whole", strconv.FormatUint(w.Whole, 10))
	}
	if w.Takedowns > 0 {
		q.Set("takedowns", strconv.FormatUint(w.Takedowns, 10))
	}
	if !w.MirrorsAt.IsZero() {
		q.Set("mirrors", w.MirrorsAt.UTC().Format(time.RFC3339Nano))
		q.Set("origins", strconv.FormatUint(w.OriginsSum, 10))
	}
	if w.Checkpoint != nil {
		q.Set("checkpoint", w.Checkpoint.String())
	}
	if w.Wait > 0 {
		q.Set("wait", w.Wait.String())
	}
	return q
}

// ParseWatch reads a Watch from a request's query, and bounds its Wait.
func ParseWatch(q url.Values) (Watch, error) {
	after, errAfter := ParseNumber(q, "after")
	keys, errKeys := ParseNumber(q, "keys")
	whole, errWhole := ParseNumber(q, "whole")
	takedowns, errTakedowns := ParseNumber(q, "takedowns")
	origins, errOrigins := ParseNumber(q, "origins")
	mirrorsAt, errMirrors := parseTime(q, "mirrors")
	held, errCheckpoint := parsePosition(q, "checkpoint")
	wait, errWait := ParseWait(q)
	if wait == 0 {
		wait = MaxWait
	}
	return Watch{
		After: after, Nodes: q.Has("nodes"), Patch: q.Has("patch"), KeySeq: keys, Whole: whole, Takedowns: takedowns,
		MirrorsAt: mirrorsAt, OriginsSum: origins, Checkpoint: held, Wait: wait,
	}, errors.Join(errAfter, errKeys, errWhole, errTakedowns, errOrigins, errMirrors, errCheckpoint, errWait)
}

// parsePosition reads a query's named checkpoint, which is nil when absent.
func parsePosition(q url.Values, name string) (*checkpoint.Position, error) {
	if !q.Has(name) {
		return nil, nil
	}
	at := new(checkpoint.Position)
	return at, at.UnmarshalText([]byte(q.Get(name)))
}

// parseTime reads a query's named time, which is zero when absent.
func parseTime(q url.Values, name string) (time.Time, error) {
	if !q.Has(name) {
		return time.Time{}, nil
	}
	t, err := time.Parse(time.RFC3339Nano, q.Get(name))
	if err != nil {
		return t, fmt.Errorf("%s must be a time such as 2027-01-05T12:00:00Z", name)
	}
	return t, nil
}

// ParseNumber reads a query's named number, which is 0 when absent.
func ParseNumber(q url.Values, name string) (uint64, error) {
	if !q.Has(name) {
		return 0, nil
	}
	n, err := strconv.ParseUint(q.Get(name), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s must be a whole number", name)
	}
	return n, nil
}

// ParseWait reads a query's wait, which is 0 when absent and at most MaxWait.
func ParseWait(q url.Values) (time.Duration, error) {
	if !q.Has("wait") {
		return 0, nil
	}
	wait, err := time.ParseDuration(q.Get("wait"))
	if err != nil || wait < 0 {
		return 0, errors.New("wait must be a duration such as 5s")
	}
	return min(wait, MaxWait), nil
}

// Announcement answers a Watch. On the wire it is one line of JSON followed by
// the records of Nodes, or by Patch. After a timeout it holds nothing newer than the Watch.
type Announcement struct {
	// Root is the newest version that the server knows of, and may still be
	// fetching. It is empty if the server knows of none.
	Root Note `json:"root,omitempty"`
	// Whole is the newest version that the server holds whole.
	Whole     uint64 `json:"whole"`
	KeySeq    uint64 `json:"key_seq"`
	Heartbeat Note   `json:"heartbeat,omitempty"`
	// MirrorsAt is the time in the server's mirror list.
	MirrorsAt time.Time `json:"mirrors_at,omitzero"`
	// OriginsSum stands for that list's origin nodes. Release 0.4.0 gives none.
	OriginsSum uint64 `json:"origins_sum,omitempty"`
	// Takedowns is the serial of the server's takedown orders.
	Takedowns  uint64              `json:"takedowns,omitempty"`
	Checkpoint checkpoint.Position `json:"checkpoint,omitzero"`
	// CheckpointChanges lead there from Watch.Checkpoint. They are left out if they are large, or none do.
	CheckpointChanges []byte `json:"checkpoint_changes,omitempty"`
	// PatchNote is the newest patch note, if that is for a version above Watch.After.
	PatchNote Note `json:"patch_note,omitempty"`
	// Nodes are the manifest nodes new in Root since Watch.After, parents
	// first. They are a shortcut only: the server leaves them out when they are
	// too many or it can't tell, and the follower fetches whatever it lacks.
	Nodes []object.Record `json:"-"`
	// Patched says that the nodes are in Patch instead. Its bases are nodes of
	// version Watch.After.
	Patched bool         `json:"patched,omitempty"`
	Patch   object.Patch `json:"-"`
}

// Line is the announcement's first line, which its nodes follow.
func (a Announcement) Line() ([]byte, error) {
	line, err := json.Marshal(a)
	return append(line, '\n'), err
}
