package origin

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// backupRoutes serves slipway backup. Objects go by TLS, since those of stages and the audit log aren't public.
func (n *node) backupRoutes(port, calls *http.ServeMux) {
	control.ReadInventory.Handle(calls, n.admin.readInventory)
	control.ReadRoots.Handle(calls, n.admin.readRoots)
	port.HandleFunc(control.BackupPrefix+"/", func(w http.ResponseWriter, r *http.Request) {
		allowed := func() error { return n.checkAudits(credential.Peer(*r.TLS)) }
		if allowed() != nil {
			http.Error(w, "for the admin and auditors only", http.StatusForbidden)
			return
		}
		end := control.WatchPermission(allowed, func() { _ = http.NewResponseController(w).SetWriteDeadline(time.Now()) })
		defer end() //nolint:errcheck // the reply has been cut
		http.StripPrefix(control.BackupPrefix, n.toBackups).ServeHTTP(w, r)
	})
}

func (s *adminService) readInventory(ctx context.Context, from control.Caller, _ control.None) (inventory control.Inventory, err error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, control.MayAudit); err != nil {
		return inventory, err
	}
	leader := s.gateway.leader.Load()
	if leader == nil {
		return inventory, errNotLeader
	}
	inventory.Fleet = leader.register.Records()
	var unmirrored state.Unmirrored
	signed := view(s.replica, func(s *state.State) *checkpoint.Checkpoint {
		if _, err := s.Authorize(from.Identity, control.MayGrantMirrors); err != nil {
			inventory.Fleet.DropContacts()
		}
		inventory.KeyLists = state.Lists(s.Chain())
		for _, root := range s.Roots() {
			inventory.Versions = append(inventory.Versions, root.Version)
		}
		unmirrored = s.Unmirrored()
		return s.Checkpoint()
	})
	if signed == nil {
		return control.Inventory{}, &control.RetryError{Reason: "the origin signs no checkpoint until every member has been upgraded"}
	}
	inventory.Checkpoint = signed.Encode(0)
	inventory.Mirrors = s.replica.board.State().MirrorsNote
	inventory.Refs = unmirrored.Refs()
	inventory.Unmirrored, err = json.Marshal(unmirrored)
	return inventory, err
}

func (s *adminService) readRoots(ctx context.Context, from control.Caller, versions []uint64) (notes [][]byte, _ error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, control.MayAudit); err != nil {
		return nil, err
	}
	if len(versions) > control.MaxRoots {
		return nil, fail.As(fail.ErrUsage, "ask for at most %d roots at a time", control.MaxRoots)
	}
	for _, version := range versions {
		if root, retained := s.replica.root(version); retained {
			notes = append(notes, root.Note)
		}
	}
	return notes, nil
}

// checkAudits is for any node, though it may not have heard of a key's end. So its clock counts too.
func (n *node) checkAudits(caller credential.Identity) error {
	grant, err := n.replica.authorize(caller, control.MayAudit)
	if err != nil {
		return err
	}
	if grant.IsDue(n.gateway.clock.now(reading{})) {
		return control.ErrDenied
	}
	return nil
}
