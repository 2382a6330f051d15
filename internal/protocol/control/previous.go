package control

import (
	"errors"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
)

// ErrOlderLeader may pass, since the lead moves while the origin is upgraded.
var ErrOlderLeader = fail.As(fail.ErrUnavailable, "nothing was changed: the origin's leader runs an earlier release, which can't do this; "+
	"finish upgrading the origin, and run it again")

// isFromPreviousRelease knows the refusal of a leader that is too old for one of a request's fields.
func isFromPreviousRelease(err error) bool {
	return errors.Is(err, fail.ErrUsage) && strings.Contains(err.Error(), `malformed request: json: unknown field "`)
}
