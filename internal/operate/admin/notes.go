package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// Notes are the admin's own copy of what it has withdrawn or tagged, in one file beside admin.key. No recovery
// needs them. They cover an act that no mirror heard of, and no thief of the online key can have written them.
type Notes struct {
	Format  int              `json:"format"`
	RootKey string           `json:"root_key"` // names the repository
	Orders  []trust.Order    `json:"orders"`
	Revoked []string         `json:"revoked,omitempty"` // keys, or their hashes
	Tags    []checkpoint.Tag `json:"tags,omitempty"`
	// Paths are those that takedowns have named.
	Paths []state.OrderedPath `json:"paths,omitempty"`
	// Revoking are the keys whose revocation was asked for, and never confirmed, with their names.
	Revoking map[string]string `json:"revoking,omitempty"`
}

const (
	notesSuffix = ".notes"
	notesFormat = 1
	// Release 0.5.0 kept the orders in the same form, and the revoked keys as lines.
	oldOrdersSuffix  = ".takedowns"
	oldRevokedSuffix = ".revoked"
)

// note edits the notes. A failure is only a warning, since they must not keep a leaked key or a bad file in force.
func (a *Admin) note(edit func(*Notes) error) {
	if err := editNotes(noteFile(a.keyFile, notesSuffix), a.repo.RootKey, edit); err != nil {
		slog.Warn("this can't be noted beside the admin's key, so a recovery would need a mirror or a later backup to know of it", "error", err)
	}
}

// editNotes waits for any other command that is editing them.
func editNotes(file, rootKey string, edit func(*Notes) error) error {
	if config.IsVariable(file) {
		return errors.New("the key comes from a variable")
	}
	lock := flock.New(file + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	notes, err := readNotes(file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // they may be the only record of an order
		return fmt.Errorf("%w; mend %s, or move it away", err, file)
	}
	if notes.RootKey != rootKey {
		notes = Notes{Format: notesFormat, RootKey: rootKey}
	}
	if err := edit(&notes); err != nil {
		return err
	}
	return durable.WriteJSON(file, notes)
}

// noteOrders copies the origin's orders, and adds any paths.
func (a *Admin) noteOrders(ctx context.Context, paths ...state.OrderedPath) {
	a.note(func(notes *Notes) error {
		report, err := control.ReadTakedowns.Do(ctx, a.origin, control.None{})
		if err != nil {
			return err
		}
		notes.Orders = append(report.Orders, lostOrders(report.Orders, notes.Orders)...)
		for _, path := range paths {
			if !slices.Contains(notes.Paths, path) {
				notes.Paths = append(notes.Paths, path)
			}
		}
		return nil
	})
}

// HasNoted reports whether the notes have an order.
func (a *Admin) HasNoted(order trust.Order) bool {
	if config.IsVariable(a.keyFile) {
		return false
	}
	notes, _ := readNotes(noteFile(a.keyFile, notesSuffix)) // or none
	return slices.ContainsFunc(notes.Orders, func(noted trust.Order) bool { return noted.File == order.File && !noted.Lifted })
}

// noteRevoking notes keys around a call that revokes all of a name's, since that may land without an answer.
// It also confirms an earlier call, whose keys it no longer sees.
// It notes nothing for a registrar, since a recovery looks only beside the admin's key.
func (a *Admin) noteRevoking(name string, keys []string, revoke func() error) error {
	if a.key.Role != credential.Admin {
		return revoke()
	}
	if len(keys) > 0 {
		a.note(func(notes *Notes) error {
			if notes.Revoking == nil {
				notes.Revoking = map[string]string{}
			}
			for _, key := range keys {
				notes.Revoking[key] = name
			}
			return nil
		})
	}
	if err := revoke(); err != nil {
		return err
	}
	if noted, _ := readNotes(noteFile(a.keyFile, notesSuffix)); len(keys) == 0 && len(noted.Revoking) == 0 { // or there are none
		return nil
	}
	a.note(func(notes *Notes) error {
		for key, holder := range notes.Revoking {
			if holder == name {
				keys = append(keys, key)
				delete(notes.Revoking, key)
			}
		}
		notes.Revoked = slices.Compact(slices.Sorted(slices.Values(slices.Concat(notes.Revoked, keys))))
		return nil
	})
	return nil
}

// NoteTag notes a tag that the admin's key has just made or deleted, and does nothing for any other key.
func NoteTag(keyFile, rootKey string, fetch func() (checkpoint.Tag, error)) error {
	key, err := credential.Load(keyFile)
	if err != nil || key.Role != credential.Admin {
		return err
	}
	tag, err := fetch()
	if err != nil {
		return err
	}
	return editNotes(noteFile(keyFile, notesSuffix), rootKey, func(notes *Notes) error {
		i := slices.IndexFunc(notes.Tags, func(t checkpoint.Tag) bool { return t.Name == tag.Name })
		if i < 0 {
			notes.Tags = append(notes.Tags, tag)
		} else {
			notes.Tags[i] = tag
		}
		return nil
	})
}

// refuseIfOrdersLost fails if the origin lacks a noted order. A rotation would
// dismiss the mirrors' copies of it, as it does a thief's.
func (a *Admin) refuseIfOrdersLost(ctx context.Context) error {
	noted, err := ReadNotes(a.repo.RootKey, a.keyFile)
	if err != nil {
		return fmt.Errorf("the origin may have lost a takedown that is noted in %w; mend that file, or move it away", err)
	}
	if len(noted) == 0 {
		return nil
	}
	report, err := control.ReadTakedowns.Do(ctx, a.origin, control.None{})
	if err != nil {
		return err
	}
	for _, note := range noted {
		for _, order := range lostOrders(report.Orders, note.Orders) {
			if !order.Lifted {
				return fmt.Errorf("the origin lacks the takedown of SHA-256 %s, which is noted beside the admin's key, so it has lost data: "+
					"run slipway recover, which replaces the key too", order.File)
			}
		}
	}
	return nil
}

// lostOrders returns the noted orders that the origin lacks, as on a backup. It leaves out those against
// a file that the origin refuses anyway, or has had a new order against, since the last order decides.
func lostOrders(held, noted []trust.Order) (lost []trust.Order) {
	heldAgainst := map[object.ID][]trust.Order{}
	for _, order := range held {
		heldAgainst[order.File] = append(heldAgainst[order.File], order)
	}
	sameStamp := func(a, b trust.Order) bool { return a.Stamp == b.Stamp }
	earlier := map[object.ID][]trust.Order{}
	for _, order := range noted {
		known := heldAgainst[order.File]
		before := earlier[order.File]
		earlier[order.File] = append(before, order)
		if len(before) < len(known) || !slices.EqualFunc(known, before[:len(known)], sameStamp) {
			continue
		}
		if len(known) > 0 && !known[len(known)-1].Lifted {
			continue
		}
		lost = append(lost, order)
		if !order.Lifted {
			slog.Warn("the origin has lost an earlier takedown: give it again, or run slipway recover", "sha256", order.File, "reason", order.Reason)
		}
	}
	return lost
}

// ReadNotes returns a repository's notes that lie beside any of the key files.
func ReadNotes(rootKey string, keyFiles ...string) (all []Notes, _ error) {
	for _, keyFile := range keyFiles {
		names := slices.Concat(existingNotes(keyFile, notesSuffix), existingNotes(keyFile, oldOrdersSuffix))
		if len(names) == 0 && isDangling(keyFile) {
			return nil, fmt.Errorf("%s leads nowhere, and takedowns may be noted beside its target: bring that back, or remove the symlink", keyFile)
		}
		for _, name := range names {
			notes, err := readNotes(name)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			if notes.RootKey == rootKey {
				all = append(all, notes)
			}
		}
		for _, name := range existingNotes(keyFile, oldRevokedSuffix) {
			notes, err := readOldRevoked(name)
			if err != nil {
				return nil, err
			}
			all = append(all, notes)
		}
	}
	return all, nil
}

func readNotes(name string) (notes Notes, _ error) {
	if err := durable.ReadJSON(name, &notes); err != nil {
		return notes, err
	}
	if notes.Format != notesFormat {
		return notes, fmt.Errorf("unknown format %d", notes.Format)
	}
	return notes, nil
}

// CheckNotesReachable fails if a key file is named, and neither it nor any notes are there.
func CheckNotesReachable(keyFile string) error {
	if keyFile == "" || config.IsVariable(keyFile) || len(existingNotes(keyFile, notesSuffix))+len(existingNotes(keyFile, oldOrdersSuffix)) > 0 {
		return nil
	}
	if _, err := os.Stat(keyFile); err != nil {
		return fail.As(fail.ErrUsage, "takedowns may be noted beside the admin's key: %w; bring it back, or leave out --key and SLIPWAY_KEY", err)
	}
	return nil
}
