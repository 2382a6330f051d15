package history

// StageVerb is what was done with a stage. A landing is a [Publish].
type StageVerb string

// The verbs.
const (
	Add    StageVerb = "add"    // Files were acknowledged as Revision
	Get    StageVerb = "get"    // it had Files, as of Revision, or was NotFound, or met a Conflict with a landing
	Spread StageVerb = "spread" // which ends its embargo
	Resume StageVerb = "resume" // after a recovery
	Drop   StageVerb = "drop"   // all of it, or the changes of a revoked Key; no more are added
	// Misland is a landing of Revision that must be refused: that has landed, was dropped,
	// or has a revoked key's change or a file that was taken down.
	Misland StageVerb = "misland"
)

// StageAct is a command about a stage, from its first run until its verdict.
type StageAct struct {
	Span
	Stage    string    `json:"stage"`
	Verb     StageVerb `json:"verb"`
	Key      string    `json:"key,omitempty"` // a publisher other than the admin
	Files    Files     `json:"files,omitempty"`
	Revision uint64    `json:"revision,omitempty"`
	Outcome  Outcome   `json:"outcome"`
	Error    string    `json:"error,omitempty"`
	Outlived bool      `json:"outlived,omitempty"` // as for a [Publish]
}

// Probe is a public request for a staged file by its hash, which a server answered.
type Probe struct {
	Span
	Server  string `json:"server"`
	Request string `json:"request"`
	Digest  string `json:"digest"`
	Given   bool   `json:"given"`
}

// Tagging is a command that makes or deletes a tag, from its first run until its verdict.
type Tagging struct {
	Span
	Name    string  `json:"name"`
	Version uint64  `json:"version,omitempty"` // that was asked for
	Delete  bool    `json:"delete,omitempty"`
	Outcome Outcome `json:"outcome"`
	Error   string  `json:"error,omitempty"`
}
