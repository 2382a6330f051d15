package workcopy

import (
	"cmp"
	"fmt"
	"path/filepath"
	"reflect"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A label says which directory and prefix a record is of.
type label struct {
	Format int          `json:"format"`
	Tree   control.Path `json:"tree"`
	Prefix control.Path `json:"prefix"`
	// Epoch is the one in which the record was begun, or last compared with a version. A later
	// recovery may have lost changes that the record takes as published.
	Epoch uint64 `json:"epoch,omitempty"`
	// Partial says that the record has only ever taken listed paths, part of an adoption, or nothing.
	Partial bool `json:"partial,omitempty"`
	// Serial is that of the last work that the record has taken.
	Serial uint64 `json:"serial,omitempty"`
	// Seen is the newest version that the copy has checked out, or begun a publish on that landed.
	Seen uint64 `json:"seen,omitempty"`
	// Tokens are the tree's. During a renewal it may have NextToken instead.
	Tokens    tokens    `json:"tokens,omitempty"`
	NextToken string    `json:"next_token,omitempty"`
	Stale     staleness `json:"stale,omitempty"`
	// TokenSeen is the token's fingerprint when it was written.
	TokenSeen fingerprint `json:"token_seen,omitzero"`
	// PublishedToken says that the token comes from a publish, and the tree has never been checked out.
	PublishedToken bool `json:"published_token,omitempty"`
	// OldToken says that the record has changed under this token, since the tree could not be written.
	OldToken bool `json:"old_token,omitempty"`
	// Folder is the [folderIdentity] of the tree, which stands in for a token while it has none.
	Folder string `json:"folder,omitempty"`
}

func readLabel(dir string) (l label, _ error) {
	if err := durable.ReadJSON(filepath.Join(dir, labelName), &l); err != nil {
		return l, err
	}
	if l.Format != formatVersion {
		return l, fmt.Errorf("the record in %s has format %d, which this slipway cannot read", dir, l.Format)
	}
	return l, nil
}

func (l label) write(dir string) error {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return durable.WriteJSON(filepath.Join(dir, labelName), l)
}

// relabel changes the copy's label, durably.
func (c *Copy) relabel(change func(*label)) error {
	old, err := readLabel(c.dir)
	if err != nil {
		return err
	}
	l := old
	change(&l)
	if reflect.DeepEqual(l, old) {
		return nil
	}
	return l.write(c.dir)
}

// Compared notes that the whole record has been compared with a version.
func (c *Copy) Compared(version uint64) error {
	return c.relabel(func(l *label) {
		l.Epoch = trust.Epoch(version)
		l.Partial = false
	})
}

// begin comes before any work is saved. It labels a copy that is about to get its first record.
func (c *Copy) begin(version uint64, partial bool) error {
	if !c.Recorded() {
		l := label{Format: formatVersion, Tree: control.Path(c.Tree), Prefix: control.Path(c.Prefix), Epoch: trust.Epoch(version), Partial: partial}
		if err := l.write(c.dir); err != nil {
			return err
		}
	}
	return c.remember()
}

// Staging comes before a request to a stage is sent. That changes no record, but the tree keeps its prefix.
func (c *Copy) Staging(stage string, ticket control.Ticket) error {
	if err := c.Staged(c.options).Sending(stage, StagedRequest{ticket.ID, ticket.Publisher}); err != nil {
		return err
	}
	former, used := c.uses[c.Prefix]
	if used && (former == c.Tree || inUse(c.options.recordDir(former, c.Prefix))) { // the name stays with its record
		return nil
	}
	return c.begin(ticket.Version, true)
}

// WasStaged notes that the stage has taken the request.
func (c *Copy) WasStaged() error {
	dir := c.options.recordDir(cmp.Or(c.uses[c.Prefix], c.Tree), c.Prefix)
	if prefixUsed(dir) {
		return nil
	}
	return durable.WriteJSON(filepath.Join(dir, stagedName), true)
}

// Partial reports whether the tree may hold published files that no record has ever had.
func (c *Copy) Partial() (bool, error) {
	if !c.Recorded() {
		return true, nil
	}
	l, err := readLabel(c.dir)
	return l.Partial, err
}

// Recoveries counts the origin's recoveries from the copy's last checkout to a
// version. It is negative for a version from before one.
func (c *Copy) Recoveries(version uint64) (int, error) {
	if !c.Recorded() {
		return 0, nil
	}
	l, err := readLabel(c.dir)
	return int(trust.Epoch(version)) - int(l.Epoch), err
}
