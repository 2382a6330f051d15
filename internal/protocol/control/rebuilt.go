package control

import (
	"errors"
	"fmt"

	"github.com/harborline/slipway/internal/base/fail"
)

// ErrRebuilt is for a job that has landed under its name, and now asks for other content.
var ErrRebuilt = errors.New("rebuilt")

// Rebuilt returns the [ErrRebuilt] of a name and its outcome.
func Rebuilt(name string, earlier Outcome) error {
	return fail.As(ErrRebuilt, "nothing was published: the id %q was used in %s, which isn't known to have this run's content; "+
		"if that was this job, it is done, and otherwise give this one a new id", name, earlier.Target())
}

// Target names the version or the stage's revision that has the changes.
func (o Outcome) Target() string {
	if o.Staged != nil {
		return "stage " + o.Staged.String()
	}
	return fmt.Sprint("version ", o.Version)
}
