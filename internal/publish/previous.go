package publish

import (
	"errors"
	"strings"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
)

// forPreviousRelease leaves out the fields that 0.6.0 refuses, since it may lead during an upgrade. Its own rules then apply.
func forPreviousRelease(r control.Request) control.Request {
	r.AllowMissing, r.AllowUndo, r.TakesRebuilt, r.Indexed, r.UndoesIn, r.Amended = false, false, false, 0, "", ""
	if r.Intent == nil {
		return r
	}
	intent := *r.Intent
	r.Intent = &intent
	intent.AllowStaged, intent.Listed, intent.WholeSet, intent.OverwriteStaged = nil, nil, false, false
	if intent.Copies != nil {
		intent.Copies = new(*intent.Copies)
		intent.Copies.Folders = nil
	}
	if intent.Exclusions != nil {
		intent.Exclusions = new(*intent.Exclusions)
		intent.Exclusions.Skipped = nil
	}
	return r
}

// isFromPreviousRelease knows the refusal of a node on 0.6.0 that has taken the lead since the ticket.
func isFromPreviousRelease(err error) bool {
	return errors.Is(err, fail.ErrUsage) && strings.Contains(err.Error(), `malformed request: json: unknown field "`)
}
