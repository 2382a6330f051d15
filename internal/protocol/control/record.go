package control

import (
	"time"

	"github.com/harborline/slipway/internal/protocol/credential"
)

// The admin's calls for the audit log and the keys in force.
const (
	SearchRecord Call[RecordQuery, RecordPage] = "/v1/record"
	ReadGrants   Call[GrantQuery, []Grant]     = "/v1/grants/list"
)

// An Act is one entry of the audit log.
type Act struct {
	Time   time.Time `json:"time,omitzero"`
	By     string    `json:"by"`
	Action Action    `json:"action"`
	// Version is the one that the act made, if any.
	Version uint64 `json:"version,omitempty"`
	// ID is the [Request.Name] of the publish that made it, if it had one.
	ID string `json:"id,omitempty"`
	// Digest stands for what a publish with an ID asked for.
	Digest string `json:"digest,omitempty"`
	// Subject is the grant, version, order or key list that was acted on.
	Subject string `json:"subject,omitempty"`
	// Message is a publisher's message or a takedown's reason.
	Message Path `json:"message,omitempty"`
	// Paths are those that a version changed, a grant's prefixes, or a takedown's
	// file. A search gives the first few that match, and counts them all.
	Paths     []Path `json:"paths,omitempty"`
	PathCount int    `json:"path_count,omitempty"`
	// Staged are the paths that an addition to a stage changed, which a search gives as Paths. One that ends
	// in a slash stands for some in that folder.
	Staged []Path `json:"staged,omitempty"`
	// PathsUnknown says that the version's changes could not be recorded before it expired.
	PathsUnknown bool `json:"paths_unknown,omitempty"`
}

// An Action is the kind of an act.
type Action string

// The actions.
const (
	Published Action = "publish"
	Reverted  Action = "revert"
	Granted   Action = "grant"
	Revoked   Action = "revoke"
	Expired   Action = "expire"
	TookDown  Action = "takedown"
	Lifted    Action = "lift"
	Rotated   Action = "rotate"
	Recovered Action = "recover"
	// ActsLost stands for a part of the record that is damaged.
	ActsLost Action = "lost"

	Staged        Action = "stage"
	SpreadAStage  Action = "spread"
	DroppedAStage Action = "drop"
	ResumedAStage Action = "resume-stage"
)

// A RecordQuery asks for acts, newest first.
type RecordQuery struct {
	// Path, unless empty, keeps the acts on that file or beneath that folder.
	Path Path `json:"path,omitempty"`
	// Name, unless empty, keeps the acts by that key, and its grants and revocations.
	Name string `json:"name,omitempty"`
	// ID, unless empty, keeps the acts with that ID. It is for the origin's own use.
	ID string `json:"-"`
	// Next is from the page before, or 0 for the first.
	Next uint64 `json:"next,omitempty"`
}

// A RecordPage is some acts, and what to ask for next. That is 0 at the end.
type RecordPage struct {
	Acts []Act  `json:"acts"`
	Next uint64 `json:"next,omitempty"`
}

// MaxGrantsPage bounds the reply to a [GrantQuery] that is Paged, in bytes. It may run over by one grant.
const MaxGrantsPage = 4 << 20

// A GrantQuery asks for the keys in force, by name. Release 0.8.0 ignores it, and gives all.
type GrantQuery struct {
	// Name and Role, where set, leave the others out.
	Name string          `json:"name,omitempty"`
	Role credential.Role `json:"role,omitempty"`
	// Paged asks for only some, whose names follow After.
	Paged bool   `json:"paged,omitempty"`
	After string `json:"after,omitempty"`
}

// Matches reports whether a grant is asked for.
func (q GrantQuery) Matches(g Grant) bool {
	return (q.Name == "" || g.Name == q.Name) && (q.Role == "" || g.Role == q.Role) && g.Name > q.After
}
