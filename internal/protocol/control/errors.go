package control

import (
	"errors"
	"net/http"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
)

var (
	// ErrDenied is a credential that may not do what it asked.
	ErrDenied = errors.New("permission denied")
	// ErrIncomplete is a publish that names objects which the leader lacks, as
	// after an election. Upload them and send the same request again.
	ErrIncomplete = errors.New("objects are missing")
	// ErrMassDelete is a publish that would delete over half of what it covers.
	ErrMassDelete = errors.New("mass delete")
	// ErrForgotten is a request so old that the origin no longer knows whether
	// it landed. It will not land now.
	ErrForgotten = errors.New("request too old")
	// ErrNoSuchCall is a call that the node's release doesn't have.
	ErrNoSuchCall = errors.New("no such call")
	// ErrHeadMoved is a rotation, or a request with Expect, that a publish overtook.
	ErrHeadMoved = errors.New("the head moved")
)

// A RetryError says that this node cannot serve the call now, though another
// may, or this one later.
type RetryError struct {
	Reason string
	Leader string // the leader's public HOST:PORT, if known
	// LeaderID is the name in the leader's credential. Only a reply to [Leads] or [Begin] has it.
	LeaderID string
	// Proposed is set if the request reached the log, so that it may yet land.
	Proposed bool
	// Doubt is the one that the next leader is likely to have. Only a reply to [Leads] or [Begin] has it.
	Doubt *Doubt
}

func (e *RetryError) Error() string { return e.Reason }

// Decided marks a refusal that is in the log, so that no other copy of the
// request can land.
type Decided struct{ Err error }

func (d Decided) Error() string { return d.Err.Error() }
func (d Decided) Unwrap() error { return d.Err }

// kinds gives each failure that callers tell apart its name and status.
var kinds = []struct {
	err    error
	name   string
	status int
}{
	{ErrDenied, "denied", http.StatusForbidden},
	{ErrIncomplete, "incomplete", http.StatusFailedDependency},
	{ErrMassDelete, "mass-delete", http.StatusPreconditionRequired},
	{ErrForgotten, "forgotten", http.StatusGone},
	{ErrHeadMoved, "head-moved", http.StatusConflict},
	{fail.ErrTakenDown, "taken-down", http.StatusUnavailableForLegalReasons},
	{fail.ErrUsage, "usage", http.StatusBadRequest},
	{fail.ErrConflict, "conflict", http.StatusConflict},
	{fail.ErrExpired, "expired", http.StatusGone},
	{fail.ErrCorrupt, "corrupt", http.StatusUnprocessableEntity},
	{fail.ErrUnavailable, "unavailable", http.StatusServiceUnavailable},
	{fail.ErrNotFound, "not-found", http.StatusNotFound},
}

const kindRetry = "retry"

// A Failure is an error in a form that can be sent or stored.
type Failure struct {
	Kind      string `json:"kind,omitempty"`
	Message   string `json:"message"`
	Leader    string `json:"leader,omitempty"`
	LeaderID  string `json:"leader_id,omitempty"`
	Proposed  bool   `json:"proposed,omitempty"`
	Doubt     *Doubt `json:"doubt,omitempty"`
	Decided   bool   `json:"decided,omitempty"`
	Conflicts []Path `json:"conflicts,omitempty"`
	Total     int    `json:"total,omitempty"` // of the conflicts, which may be more than are listed
}

// Describe turns an error into a Failure, and gives its HTTP status.
func Describe(err error) (Failure, int) {
	f := Failure{Message: err.Error()}
	_, f.Decided = errors.AsType[Decided](err)
	if retry, ok := errors.AsType[*RetryError](err); ok {
		f.Kind = kindRetry
		f.Leader = retry.Leader
		f.LeaderID = retry.LeaderID
		f.Proposed = retry.Proposed
		f.Doubt = retry.Doubt
		return f, http.StatusServiceUnavailable
	}
	if conflict, ok := errors.AsType[*manifest.ConflictError](err); ok {
		f.Total = conflict.Total
		for _, path := range conflict.Paths {
			f.Conflicts = append(f.Conflicts, Path(path))
		}
	}
	for _, kind := range kinds {
		if errors.Is(err, kind.err) {
			f.Kind = kind.name
			return f, kind.status
		}
	}
	return f, http.StatusInternalServerError
}

// Err undoes Describe.
func (f Failure) Err() error {
	if f.Decided {
		f.Decided = false
		return Decided{f.Err()}
	}
	if f.Kind == kindRetry {
		return &RetryError{Reason: f.Message, Leader: f.Leader, LeaderID: f.LeaderID, Proposed: f.Proposed, Doubt: f.Doubt}
	}
	if len(f.Conflicts) > 0 {
		conflict := &manifest.ConflictError{Total: f.Total}
		for _, path := range f.Conflicts {
			conflict.Paths = append(conflict.Paths, string(path))
		}
		return conflict
	}
	for _, kind := range kinds {
		if f.Kind == kind.name {
			return fail.As(kind.err, "%s", f.Message)
		}
	}
	return errors.New(f.Message)
}
