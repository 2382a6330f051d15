package workcopy

import (
	"fmt"
	"path/filepath"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/trust"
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
	// Sent is the lowest version that the record's last publish can have made, or 0.
	Sent uint64 `json:"sent,omitempty"`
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

func (c *Copy) newLabel(version uint64, partial bool) label {
	return label{Format: formatVersion, Tree: control.Path(c.Tree), Prefix: control.Path(c.Prefix), Epoch: trust.Epoch(version), Partial: partial}
}

// Compared notes that the whole record has been compared with a version.
func (c *Copy) Compared(version uint64) error { return c.newLabel(version, false).write(c.dir) }

// begin comes before any work is saved. It labels a copy that is about to get its first record.
func (c *Copy) begin(version uint64, partial bool) error {
	if !c.Recorded() {
		if err := c.newLabel(version, partial).write(c.dir); err != nil {
			return err
		}
	}
	return c.remember()
}

// noteSent comes before a publish is sent on top of a head.
func (c *Copy) noteSent(head uint64) error {
	l, err := readLabel(c.dir)
	if err != nil {
		return err
	}
	l.Sent = head + 1
	return l.write(c.dir)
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
