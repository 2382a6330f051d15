package state

import (
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// grantsOf returns all of a name's that are remembered, in no order.
func (t *grantTable) grantsOf(name string) (found []control.Grant) {
	for _, g := range t.Grants {
		if g.Name == name {
			found = append(found, g.Grant)
		}
	}
	for _, g := range t.Suspended {
		if g.Name == name {
			found = append(found, g)
		}
	}
	return found
}

// checkMayManage says why a key may not grant or revoke a name. Revocations, ids and the record go by
// name, so a registrar has no say over one that is remembered as anything but a mirror's.
func (t *grantTable) checkMayManage(by credential.Identity, name string) error {
	if _, err := t.Authorize(by, control.MayGrantMirrors); err != nil {
		return err
	}
	if by.Role == credential.Admin {
		return nil
	}
	isAnothers := func(g control.Grant) bool { return g.Role != credential.Mirror }
	if slices.Contains([]string{string(credential.Admin), recoverer, expirer}, name) || slices.ContainsFunc(t.grantsOf(name), isAnothers) {
		return fail.As(control.ErrDenied, "registrar %q may grant and revoke only mirrors, and %q is or was another's name", by.Name, name)
	}
	return nil
}

// checkMayGrant holds a registrar to new keys for mirrors.
func (t *grantTable) checkMayGrant(by credential.Identity, g control.Grant, hasRoomFor func(claim) bool) error {
	if err := t.checkMayManage(by, g.Name); err != nil {
		return err
	}
	_, suspended := t.findSuspended(g.Key)
	_, malformed := object.ParseID(g.Key) // as a key's hash is, which would stand for that key in the checkpoint
	switch {
	case by.Role == credential.Admin:
		return nil
	case g.Role != credential.Mirror || suspended || malformed != nil:
		return fail.As(control.ErrDenied, "registrar %q may grant only new keys for mirrors", by.Name)
	case !hasRoomFor(registrarsGrant):
		return fail.As(control.ErrDenied, "the checkpoint has no room for more grants by a registrar")
	}
	return nil
}
