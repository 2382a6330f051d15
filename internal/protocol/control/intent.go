package control

import (
	"bytes"
	"encoding/json"
	"io"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// MaxIntent bounds an [Intent], in bytes of JSON.
const MaxIntent = 8 << 20

// An Intent is what a user meant by a publish, beyond its changes. It may be large, so it
// follows the request's line, and is read only once the call has its turn.
// Its paths are from the repository's root.
type Intent struct {
	// Exclusions say which paths beneath the request's Scope are left as they are.
	Exclusions *Exclusions `json:"exclusions,omitempty"`
	// Delete are the paths that the user named for deletion. No exclusion protects what lies there.
	Delete []Path `json:"delete,omitempty"`
	// Emptied are those of them at which the changes put an empty folder. That can't take the place of a full one.
	Emptied []Path `json:"emptied,omitempty"`
	// Copies stand for more changes than the request lists.
	Copies *Copies `json:"copies,omitempty"`
	// Unlink are the symlinks that the user has knowingly replaced by folders.
	Unlink []Path `json:"unlink,omitempty"`
	// Depends are paths at and beneath which the head must still have all that Base has.
	Depends []Path `json:"depends,omitempty"`
	// Spellings are for the paths to delete that look mistyped.
	Spellings []Spelling `json:"spellings,omitempty"`
	// Dates stand in for the content of a dry run's files, by their SHA-256.
	Dates map[object.ID]IndexDate `json:"dates,omitempty"`
	// AllowStaged are paths at and beneath which the user means to end the embargo of any staged file.
	AllowStaged []Path `json:"allow_staged,omitempty"`
	// Listed, if set, narrows the request's Expect to the names that come or go within this folder.
	Listed *Path `json:"listed,omitempty"`
	// ListedOnStage, if set, is the [NamesDigest] of what the request's stage changed in that folder when the publisher looked.
	ListedOnStage object.ID `json:"listed_on_stage,omitzero"`
	// WholeSet says that the changes to a stage are a part of a working copy, whose other files they may name.
	WholeSet bool `json:"whole_set,omitempty"`
	// OverwriteStaged is the request's Overwrite for the changes of the stage that it lands, and not for its own.
	OverwriteStaged bool `json:"overwrite_staged,omitempty"`
	// TakesOut says that the deletions are only for what the request's stage has, and never for the head.
	TakesOut bool `json:"takes_out,omitempty"`
	// UndoesDeletions says that some of those are for staged deletions. Release 0.8.0 would pass over them, and so must refuse the request.
	UndoesDeletions bool `json:"undoes_deletions,omitempty"`
	// SpreadOnly says that the request's stage is not meant to land, and so needs nothing that the head has already.
	SpreadOnly bool `json:"spread_only,omitempty"`
}

// NamesDigest sums up the names that come or go in a [manifest.Diff]. It is zero if none does.
func NamesDigest(diff changeSeq) (digest object.ID, _ error) {
	for c, err := range diff {
		if err != nil {
			return digest, err
		}
		if c.Old.Kind == manifest.Absent || c.New.Kind == manifest.Absent {
			digest = object.Sum(append(digest[:], c.Path...))
		}
	}
	return digest, nil
}

// A Spelling pairs a path from a list with a similar path that the user may have meant.
type Spelling struct {
	Listed Path `json:"listed"`
	Meant  Path `json:"meant"`
}

// Exclusions are a source's patterns, in gitignore's syntax.
type Exclusions struct {
	Patterns []string     `json:"patterns,omitempty"` // which override the files
	Files    []IgnoreFile `json:"files,omitempty"`
	// Changed are the folders, relative to Scope, whose unpublished rules differ from those of this source's last publish.
	Changed []Path `json:"changed,omitempty"`
	// Skipped are the paths, relative to Scope, that Patterns have left out of a source with no last publish.
	Skipped []Path `json:"skipped,omitempty"`
	// Unremembered says that the source has no last publish, so that Patterns may be new, and may match paths that it has lost.
	Unremembered bool `json:"unremembered,omitempty"`
}

// An IgnoreFile is one of a source's. Its text is encoded as a path is, since a comment may hold any bytes.
type IgnoreFile struct {
	Dir  Path `json:"dir"` // relative to the request's Scope
	Text Path `json:"text"`
}

func checkIntentSize(size int) error {
	if size < 0 || size > MaxIntent {
		return fail.As(fail.ErrUsage, "nothing was published: the ignore files, patterns and named paths come to %d bytes; the limit is 8 MiB", size)
	}
	return nil
}

func (i *Intent) encode() ([]byte, error) {
	if i == nil {
		return nil, nil
	}
	encoded, err := json.Marshal(i)
	if err != nil {
		return nil, err
	}
	return encoded, checkIntentSize(len(encoded))
}

// ReadIntent sets the request's Intent from the start of its body.
func (r *Request) ReadIntent(body io.Reader) error {
	if r.IntentSize == 0 {
		return nil
	}
	if err := checkIntentSize(r.IntentSize); err != nil {
		return err
	}
	encoded := make([]byte, r.IntentSize)
	if _, err := io.ReadFull(body, encoded); err != nil {
		return malformed(err)
	}
	if err := unmarshalStrictly(encoded, &r.Intent); err != nil {
		return malformed(err)
	}
	return nil
}

// unmarshalStrictly refuses an unknown field, which may be a condition that a later release would honour.
func unmarshalStrictly(data []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(into)
}

// Notes are what a user should know of a publish that was allowed.
type Notes struct {
	// Absent are paths to delete that the repository didn't have.
	Absent PathList `json:"absent,omitzero"`
	// StillPublic are published paths that the source excludes, and that no published ignore file did.
	StillPublic PathList `json:"still_public,omitzero"`
	// Dangling are copied or moved symlinks that led somewhere, and from their new place don't.
	Dangling PathList `json:"dangling,omitzero"`
	// Unsearched says that there may be more of those, since the patterns were too costly to match, or the search had to wait.
	Unsearched bool `json:"unsearched,omitempty"`
	// NoPool are new lists of packages that passed because the tree has no folder for any of those.
	NoPool PathList `json:"no_pool,omitzero"`
	// StagedBefore are files for an embargo that another stage got first, and so may publish.
	StagedBefore PathList `json:"staged_before,omitzero"`
}

// IsEmpty reports whether there is nothing to tell.
func (n Notes) IsEmpty() bool {
	return n.Absent.Total+n.StillPublic.Total+n.Dangling.Total+n.NoPool.Total+n.StagedBefore.Total == 0 && !n.Unsearched
}

// maxListed keeps two lists of the longest paths within a reply.
const maxListed = 500

// A PathList names the first of some paths.
type PathList struct {
	Paths []Path `json:"paths"`
	Total int    `json:"total"`
}

// Add counts a path, and names it if there is room.
func (l *PathList) Add(path string) {
	l.Total++
	if len(l.Paths) < maxListed {
		l.Paths = append(l.Paths, Path(path))
	}
}
