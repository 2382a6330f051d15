package origin

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/harborline/slipway/internal/consensus"
)

// LogPath is where a node's log is, within its data folder.
const LogPath = logDirName + "/log"

// VerifyLog reads the log in a stopped node's data folder. It fails with [fs.ErrNotExist] if there
// is none or it is empty, and with [consensus.ErrLogDamaged].
func VerifyLog(data string) error {
	lastIndex, err := consensus.InspectLog(filepath.Join(data, logDirName))
	if err == nil && lastIndex == 0 {
		return errors.Join(errors.New("the log is empty"), fs.ErrNotExist)
	}
	return err
}
