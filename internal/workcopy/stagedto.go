package workcopy

import (
	"errors"
	"io/fs"

	"github.com/harborline/slipway/internal/durable"
)

// StagedTo names the origin's stages that may hold changes of this copy.
func (c *Copy) StagedTo() (names []string, _ error) {
	err := durable.ReadJSON(c.file(stagedToName), &names)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// SetStagedTo replaces those names.
func (c *Copy) SetStagedTo(names []string) error {
	return durable.WriteJSON(c.file(stagedToName), names)
}
