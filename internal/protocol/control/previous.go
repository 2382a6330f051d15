package control

import (
	"errors"
	"iter"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
)

// ForPreviousRelease leaves out the fields that 0.6.0 refuses, since it may lead during an upgrade. Its own rules then apply.
func (r Request) ForPreviousRelease() Request {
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

// isFromPreviousRelease knows the refusal of a leader that is too old for one of a request's fields.
func isFromPreviousRelease(err error) bool {
	return errors.Is(err, fail.ErrUsage) && strings.Contains(err.Error(), `malformed request: json: unknown field "`)
}

var errOlderLeader = fail.As(fail.ErrUnavailable, "nothing was changed: the origin's leader runs an earlier release, which can't do this; "+
	"finish upgrading the origin, and run it again")

func (c *Client) sendToPreviousRelease(try *attempt, request Request, changes iter.Seq2[manifest.Change, error], reply any) (whole bool, _ error) {
	request = request.ForPreviousRelease()
	intent, err := request.Intent.encode()
	if err != nil {
		return false, err
	}
	request.IntentSize = len(intent)
	whole, err = c.sendRequest(try, request, intent, changes, reply)
	if isFromPreviousRelease(err) { // the request can't do without that field
		err = errOlderLeader
	}
	return whole, err
}
