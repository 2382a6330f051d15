package control

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// A Permission is something that a key may do. Its text completes "may not".
type Permission string

// The permissions.
const (
	MayConnect      Permission = "call the origin"
	MayAdd          Permission = "publish, or read stages"
	MayChange       Permission = "change or delete"
	MayRevert       Permission = "revert"
	MayRunStages    Permission = "spread, land or drop a stage"
	MayTag          Permission = "make or delete tags"
	MayCheckIn      Permission = "check in as a mirror"
	MayGrantMirrors Permission = "grant or revoke keys"
	MayGrant        Permission = "grant keys"
	MayListKeys     Permission = "list keys"
	MayAudit        Permission = "read the record or take backups"
	MayAdminister   Permission = "do what needs admin.key"
)

// addOnly stands in the table for the role of a publisher whose grant is add-only.
const addOnly = "add-only " + credential.Publisher

// permissions says who may do what. The admin may do everything. A publisher is also held to its prefixes.
var permissions = map[credential.Role][]Permission{
	credential.Publisher: {MayConnect, MayAdd, MayChange, MayRevert, MayRunStages, MayTag, MayGrant},
	addOnly:              {MayConnect, MayAdd, MayGrant},
	credential.Mirror:    {MayConnect, MayCheckIn},
	credential.Registrar: {MayConnect, MayListKeys, MayGrant, MayGrantMirrors},
	credential.Auditor:   {MayConnect, MayListKeys, MayAudit},
}

// Kind is the grant's row in the table of permissions: its role, or "add-only publisher".
func (g Grant) Kind() credential.Role {
	if g.AddOnly {
		return addOnly
	}
	return g.Role
}

// Check refuses what a grant doesn't allow.
func (g Grant) Check(p Permission) error {
	if g.Role == credential.Admin || slices.Contains(permissions[g.Kind()], p) {
		return nil
	}
	return fail.As(ErrDenied, "%s %q may not %s", g.Kind(), g.Name, p)
}

// CheckRole is [Grant.Check] for any grant that an identity could have.
func CheckRole(who credential.Identity, p Permission) error {
	return Grant{Name: who.Name, Role: who.Role}.Check(p)
}

// askAgainEvery is how long a call may outlast its key.
const askAgainEvery = time.Second

// WatchPermission calls cut if allowed fails before end is called. end returns that error, or nil.
func WatchPermission(allowed func() error, cut func()) (end func() error) {
	ctx, stop := context.WithCancel(context.Background())
	refusal := make(chan error, 1)
	go func() {
		defer close(refusal)
		for delay.For(ctx, askAgainEvery) {
			if err := allowed(); err != nil {
				cut()
				refusal <- err
				return
			}
		}
	}()
	return func() error {
		stop()
		return <-refusal
	}
}
