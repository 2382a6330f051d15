// Package fail names the kinds of failure that callers tell apart. Each has
// its own exit code; match them with [errors.Is].
package fail

import (
	"errors"
	"fmt"
	"io/fs"
)

var (
	// ErrUsage is a request that is wrong as written.
	ErrUsage = errors.New("usage")
	// ErrConflict is a publish that met someone else's change.
	ErrConflict = errors.New("conflict")
	// ErrNotFound is a path, version or object that is known not to exist.
	ErrNotFound = As(fs.ErrNotExist, "not found")
	// ErrExpired is a version whose retention has ended.
	ErrExpired = errors.New("version expired")
	// ErrUnavailable is something that may exist, but no server can give now.
	ErrUnavailable = errors.New("unavailable")
	// ErrCorrupt is data that failed a hash, signature or format check.
	ErrCorrupt = errors.New("failed verification")
	// ErrTakenDown is a file whose bytes a signed order has withdrawn.
	ErrTakenDown = errors.New("taken down")
	// ErrUnknownOutcome is a publish that may or may not have been saved.
	ErrUnknownOutcome = errors.New("outcome unknown")
)

// As formats an error like [fmt.Errorf] and marks it as being of the given
// kind, without adding the kind's words to the message.
func As(kind error, format string, args ...any) error {
	return &kindError{kind: kind, cause: fmt.Errorf(format, args...)}
}

type kindError struct{ kind, cause error }

func (e *kindError) Error() string   { return e.cause.Error() }
func (e *kindError) Unwrap() []error { return []error{e.kind, e.cause} }
