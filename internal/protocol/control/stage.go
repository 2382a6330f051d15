package control

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// MaxStageName is in bytes.
const MaxStageName = 64

// WhenSpreadStage names the stage through which --when-spread sends the changes with a digest.
func WhenSpreadStage(digest object.ID) string { return "when-spread-" + digest.String()[:16] }

var whenSpreadName = regexp.MustCompile(`^when-spread-[0-9a-f]{16}$`)

// IsWhenSpread reports whether a stage is such a one, whose files are meant to be public at once.
func IsWhenSpread(stage string) bool { return whenSpreadName.MatchString(stage) }

var stageName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// CheckStageName refuses text that can't name a stage.
func CheckStageName(name string) error {
	if len(name) > MaxStageName || !stageName.MatchString(name) {
		return fail.As(fail.ErrUsage, `%.80q is not a stage's name: use 1 to %d letters, digits, ".", "_" and "-", and begin with a letter or digit`, name, MaxStageName)
	}
	return nil
}

// A StageRevision names a stage's changes up to a revision. With revision 0 it names them all.
type StageRevision struct {
	Name     string `json:"name"`
	Revision uint64 `json:"revision,omitempty"`
}

// ParseStageRevision reads NAME or NAME@REVISION.
func ParseStageRevision(text string) (StageRevision, error) {
	name, number, numbered := strings.Cut(text, "@")
	if !numbered {
		return StageRevision{Name: name}, CheckStageName(name)
	}
	revision, err := strconv.ParseUint(number, 10, 64)
	if err != nil || revision == 0 {
		return StageRevision{}, fail.As(fail.ErrUsage, "%.80q is not a revision; they start at 1", number)
	}
	return StageRevision{name, revision}, CheckStageName(name)
}

func (r StageRevision) String() string {
	if r.Revision == 0 {
		return r.Name
	}
	return fmt.Sprint(r.Name, "@", r.Revision)
}

// A Stage describes a saved set of changes that is no version yet.
type Stage struct {
	StageRevision
	First     uint64    `json:"first"`   // its oldest revision, which rises when earlier ones land
	Size      uint64    `json:"size"`    // of the files that its revisions have brought
	Since     time.Time `json:"since"`   // when the oldest of those was saved
	Updated   time.Time `json:"updated"` // and the newest
	Spreading bool      `json:"spreading"`
	// Open says that its name is marked as no embargo.
	Open bool `json:"open,omitempty"`
	// Suspended says that a recovery has brought it back, so that it can't spread or land until it is resumed.
	Suspended bool `json:"suspended,omitempty"`
	// Revoked names the publishers who have changes in it, and whose keys have been revoked.
	Revoked []string `json:"revoked,omitempty"`
}

// A StageDrop gives a stage up.
type StageDrop struct {
	Name string `json:"name"`
	// From is the first revision that the caller saw. The drop is refused if any from that to Through has landed.
	From uint64 `json:"from,omitempty"`
	// Through is the last revision to drop, so that a repeated call takes no later one.
	Through uint64 `json:"through"`
	// OnlyRevoked keeps the changes of the keys that have not been revoked.
	OnlyRevoked bool `json:"only_revoked,omitempty"`
}

// A StageMark declares that the stages with a name are no embargo, or with Close that they are again.
type StageMark struct {
	Name  string `json:"name"`
	Close bool   `json:"close,omitempty"`
	// Seen, if set, is a ticket's StageMarks. The call then changes nothing after a later one, however long it was delayed.
	Seen *uint64 `json:"seen,omitempty"`
}

// MarkStage makes an [OpenStage] call that undoes no later one.
func (c *Client) MarkStage(ctx context.Context, mark StageMark) error {
	return c.withTicket(ctx, func(ticket *Ticket) error {
		if mark.Seen = nil; ticket != nil {
			mark.Seen = &ticket.StageMarks
		}
		_, err := OpenStage.Do(ctx, c, mark)
		return err
	})
}

// A publisher's calls for stages. Adding to one and landing one are publishes.
const (
	ListStages Call[None, []Stage] = "/v1/stages"
	// SpreadStage needs a revision, so that a repeated call spreads no later stage of that name.
	SpreadStage Call[StageRevision, None] = "/v1/stage/spread"
	DropStage   Call[StageDrop, None]     = "/v1/stage/drop"
	OpenStage   Call[StageMark, None]     = "/v1/stage/open"
	// ResumeStage needs a revision from since the last recovery.
	ResumeStage Call[StageRevision, None] = "/v1/stage/resume"
)

// FindStage describes a stage as it is now.
func (c *Client) FindStage(ctx context.Context, name string) (Stage, error) {
	if err := CheckStageName(name); err != nil {
		return Stage{}, err
	}
	stages, err := ListStages.Do(ctx, c, None{})
	if err != nil {
		return Stage{}, err
	}
	for _, stage := range stages {
		if stage.Name == name {
			return stage, nil
		}
	}
	return Stage{}, NoSuchStage(name)
}

// NoSuchStage is the error for a stage that holds no changes.
func NoSuchStage(name string) error {
	return fail.As(fail.ErrNotFound, "there is no stage %q: it has landed, was dropped, or was never made", name)
}

const readStagePath = "/v1/stage/read"

// A StageReader takes a stage as of a revision, and those of its changes that the caller's grant covers, in tree order.
type StageReader func(Stage, changeSeq) error

// ReadStage calls take afresh for each node that it tries.
func (c *Client) ReadStage(ctx context.Context, at StageRevision, take StageReader) error {
	body, err := json.Marshal(at)
	if err != nil {
		return err
	}
	return c.do(ctx, readStagePath, fromBytes(body), receiveChanges(new(Stage), take))
}

// HandleReadStage serves [Client.ReadStage].
func HandleReadStage(mux *http.ServeMux, serve func(context.Context, Caller, StageRevision, StageReader) error) {
	Call[StageRevision, None](readStagePath).Handle(mux, func(ctx context.Context, from Caller, at StageRevision) (None, error) {
		return None{}, serve(ctx, from, at, sendChanges[Stage](from))
	})
}

const (
	stagedObjectsPath = "/v1/stage/objects"
	// maxStagedIDs fit in a publisher's message.
	maxStagedIDs = 200
)

// A StagedQuery asks for objects of a stage's files.
type StagedQuery struct {
	StageRevision
	First uint64      `json:"first,omitempty"` // as it was when the files were listed
	IDs   []object.ID `json:"ids"`
}

// StagedObjects calls each once for every object, in order, when it has been verified.
func (c *Client) StagedObjects(ctx context.Context, listed Stage, ids []object.ID, each func(object.Object) error) error {
	for left := range slices.Chunk(ids, maxStagedIDs) {
		ask := func() io.Reader {
			body, _ := json.Marshal(StagedQuery{listed.StageRevision, listed.First, left}) // it has only text and numbers
			return bytes.NewReader(body)
		}
		err := c.do(ctx, stagedObjectsPath, ask, streamedReply(func(body io.Reader) error {
			for in := bufio.NewReaderSize(body, 64<<10); len(left) > 0; left = left[1:] {
				record, err := object.ReadRecordInto(in, nil)
				if err != nil {
					return &RetryError{Reason: err.Error()}
				}
				record.ID = left[0]
				verified, err := record.Verify()
				if err != nil {
					return err
				}
				if err := each(verified); err != nil {
					return err
				}
			}
			return nil
		}))
		if err != nil {
			return err
		}
	}
	return nil
}

// HandleStagedObjects serves [Client.StagedObjects].
func HandleStagedObjects(mux *http.ServeMux, serve func(ctx context.Context, from Caller, query StagedQuery, send func(object.Record) error) error) {
	Call[StagedQuery, None](stagedObjectsPath).Handle(mux, func(ctx context.Context, from Caller, query StagedQuery) (None, error) {
		var encoded []byte
		return None{}, serve(ctx, from, query, func(record object.Record) error {
			encoded = record.Append(encoded[:0])
			_, err := from.startReply().Write(encoded)
			return err
		})
	})
}
